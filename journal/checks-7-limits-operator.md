# The operator's tools beside the speed work (31ac8c28b)

Tested by a model that had not written the code. One find, O3340, which loses nothing. No loss and no wrong answer showed.

Clusters of four nodes, mostly of 1 to 1.5 GiB, shared three cores under Java producers, with shards of up to 375 MB. Each scenario ran once unless it says otherwise.
"Exact" means that eight tracks' published counts equalled the acknowledgements in every minute, and that resends of old ids all came back as duplicates.

## The find

- **O3340.** After a slow node is replaced, its partners' records of shifted work stay. The new node leads nothing, and another leads double. Two runs of two; the control passes.

## What held

- **Upgrade and the way back.** From 6.0.0 node by node under maintenance marks, growth to 193 MB a shard, and back with `kill -9`. Shards went from 4 to 9 on the way. Exact. It was not finalized.
- **Write-offs beside the head start.** All folders copied and `declare-moved`. A node alone for longer than its head start. A kill of all that one node did not survive, `declare-dead`, `replace`, and another kill of all. Exact.
- **Rotten outbox files,** whose check is now put off. Six stops of all, each with one node's files damaged in headers or in slices, with their times kept. The damage was found and mended, and counts were exact.
- **Midnight.** A kill of all just after a day's last release, then at once `backup`, `recover --confirm give-up-days` and `drain`. Nothing was given up, and the day's download was unchanged.
  With every archive deleted, a restore just after a start gave the same download.
- **Disks.** A start of all on disks with no byte free. No node exited, `status` named the cause, and service came back within seconds of room. Two nodes were then added. Exact.
- **Maintenance near full memory.** With 120 to 250 MB of listeners on each node of 1 GiB, a marked node cost at most 3% of 5,000 events a second, and waits of up to 6 s. Counts were not checked here.

## Leads

- In a first rolling upgrade, on 1 GiB nodes and starved cores, verdicts fell from 15,000 to about 30 a second for two minutes while one node was marked. The other three, one still on 6.0.0, passed their leads round every few seconds for lack of memory.
  `maintenance begin` had succeeded, and so did `status --wait`. The restarted node took no lead while its mark lasted. This may be H2650. It did not repeat at a third of the rate, or with more memory.
- `maintenance begin` says "can be stopped" without a warning while `status` says that the others lack the memory to stand in.
- After two nodes with larger disks joined four with little room, `status --wait` succeeded with four shards on six nodes. The new nodes led nothing, and an old one led two.
  No split fitted the old disks, and `status` did not say so. It was not watched for long.
- By the code, draining the taker of shifted work leaves the giver's handicap for good, as in O3340.

## Not tested

The object store, alerts under Prometheus, `finalize`, `declare-lost`, `abandon-day`, a total loss, cells, and long overload.
