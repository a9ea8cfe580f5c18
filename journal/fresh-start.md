# A fresh start

A model that had written none of the code followed the README and the manual, after the log, the listener table and the
counter files had been rewritten. It used a new clone with an empty Maven cache, and the release archive as the user
`nobody`. All nodes were on one shared 32-core machine at a load average of 30 to 350, so the times below are single
runs, and on the slow side.

## What was wrong

| Found | Cause | Now |
|---|---|---|
| After `add-node` on a test clock, `status --wait` never succeeded, and a drain stood still. It said only "Moving 6 shards". | A split waits for the minute's end, and its shard cannot move until then. Nothing moved the clock. | `status` names the wait and the remedy. Splitting in mid-minute was not worth a second path for test clusters alone. |
| On two of three new clusters, `status --wait` succeeded while printing "ledger 2 has no leader". | Being settled did not ask for leaders, and the command printed a later answer than the one that it had judged. | It needs a leader for every ledger shard, and prints the answer that it judged. |
| Some warnings in a node's log had two lines and local time. | The wire layer has no dependencies and logs through the JDK. That went past the log's format, and so past its replacing of control characters. | A node routes the JDK's log into its own. Only nodes do, so that short commands do not pay for starting it. |
| A CSV column `Event ID` was not found. A title row, or NDJSON under a `//` comment, gave only "no column". | | The column and the NDJSON are read. The error says that nothing may stand above the header. |
| The manual had three dead links in the archive. | They led to `experiments/` and to a source file. | The archive has `experiments/`. |
| The Java example failed with syntax errors. | The launcher finds a JDK 25 by itself, but `java` on the path was 17. | The page says which `java`. |
| Replaying the generator's "yesterday" published two days. | Its late events have times before midnight. | A day that lists no key is left out. |

## What held

- The demo, every question in the analysts' guide, the four programs in `examples/`, both Kafka connectors, `plan`,
  `replay` and `export` ran as written, and the eight browser tests passed.
- On the real clock, over TLS, on an overlay file system and at 500 events a second: three nodes were added at once (settled
  in 70 s), one drained (17 s) and one replaced (20 s). Then certificates were renewed, all five nodes restarted in turn,
  and one's disk emptied. No acknowledgement took over 4.7 s.
- After every disk was emptied, `abandon-day` and `restore` brought a backed-up day back, and its top key read the same.
- A script that ignored the failing `status --wait` above stopped two draining nodes too early, and restarted a third. The
  release was withheld with the right reason, and the drains finished by themselves once the two were back.
- 168 variants of a CSV, JSON, NDJSON and settings file gave no crash and no silent misreading. Lines that end in a bare
  carriage return are refused in NDJSON and TOML, whose rules forbid them.

## The repeat for the release

Another model followed the examples again at commits d4dc2b7 and e3295a6, on 8 shared cores, from a new clone with an empty
Maven cache and from the archive as `nobody`. Only dates, addresses and file names were changed, and the generator's run
at 50,000 events a second was cut to 20 s. No command failed.

- It ran the README, the analysts' guide, the four programs, both Kafka connectors, a test cluster with a backup and a
  restore, `generate`, `replay` and `plan`. From the clone to the dashboard's address took 31 s.
- Over TLS at 5,000 events a second, it added three nodes (settled in 37 and 72 s), drained one, replaced one, renewed the
  certificates and restarted all five. The slowest acknowledgements of the two runs took 0.8 and 1.6 s.
- A node started by root ranked its threads at -11, -7 and -6. Under `nobody` all were at 0.

It did not repeat the emptied disks, `abandon-day`, the variants of input files or the generator's many producers.

## A sweep of the interface

A model went through the interface line by line at commit fb1e22d, on local clusters of one and three nodes, with odd data and
commands in the wrong order.

| Found | Now |
|---|---|
| `send` dropped whatever followed a file's gzip data (appended lines, padding and a second member, a cut header), and exited with 0. Only HTTP checked for that. | Both read through `GzipInput`, as do `replay`, `plan` and catalogues. |
| `get`, `top`, `status` and `admin` exited with 0 when their output could not be written, even a new token. | They exit with 1. |
| `POST /v1/events` without a `Content-Type` gave 500 and logged a stack trace. | 415 |
| At epsilon 1e7 with `per_key = 1000`, keys of 100 events were not listed, although test clusters promise a threshold under 100. | It is held there. |
| `admin replace` on one node added the new node and then refused the drain. Nothing could remove the new node, so `status --wait` failed from then on. | It refuses first, and a node that holds nothing can be taken back. |
| After a drain, `up` waited in silence for the removed node, whose folder was still there. | It asks the controller, and leaves that node out. |
| `export --out x.csv.gz` wrote plain NDJSON. | Compressed CSV |
| A test clock could start in a year that no event can have. | Refused |
| Reasons named the JSON library's options, and a cut gzip body was "damaged: null". | Plain words |

These held:

- 207,000 events over six days, in three formats from six producers, through three restarts and two kills of every node. Each verdict,
  and each look-up, rollup, change, series and top that was read, matched an independent tally.
- Four Java clients racing with the same 1.8 million events counted each once.
- Downloads of 20,000 rows, with keys of up to 2 KiB, had the same bytes from every node, before and after midnight.
- The limits on requests and one past them; changes of key, lateness and retention; repeated backups and restores.
- No listener's id was in a node's log or data files.

Three more were fixed afterwards:

| Found | Now |
|---|---|
| A `replay` without `--from` and `--to` wrote the days from the first event to the last, so one stray event showed. | An unnamed end is the first or last day that lists a key. The price is that a small file gives no release. A file with a long gap is still refused, which only the operator sees: running through years of empty minutes would take hours. |
| A key with the fields `count` and `key_count` showed only one of them. So did every other column's name. | `key_count` is renamed too. Refusing such a key would have needed the columns' names in the settings. |
| `send -` with a revoked token said "waiting for the cluster" until its pipe had more input or closed. | It fails as soon as an event is turned away. |

## What a small user pays

These are from the first time.

| | |
|---|---|
| From a new clone to the dashboard's address | 28 s, of which 21 s to fetch 243 MB and build |
| The demo's race to 15:00 today | 20 s on 18 cores; over a minute on 2 busy ones |
| The demo's memory and disk | 1.9 GB and 175 MB |
| `up` with three nodes on 2 cores and tmpfs, until it serves | 12 s |
| A node of `up` | 0.3 to 0.4 GB at the start, and 0.55 GB after 375,000 events and a quarter of an hour. Idle, it takes 5% of a core. |
| The disk of those three | 2 MB at the start, then 66 MB |
| A node started with `node`, which touches its first 512 MiB of heap | 0.8 to 0.9 GB |
| The archive | 65 MB |

## Not tried

The systemd unit, and so whether its `LimitNICE` gives a node its thread priorities; Kafka with TLS or SASL; Grafana;
the two `declare` commands, which have their own tests; and separate machines.
