# What a release waits for, and why it no longer grows with the day

## The problem

A minute must be on two disks before it is published. At a million events a second, each node then built 48 runs and wrote some 400 MB, mostly the ids of new keys. Timers in six runs on a quiet machine
showed 0.7 to 4.1 s from "agreed" to "saved" for a full minute, out of 1.1 to 4.6 s until "published".

## Options

Only the last was built.

| Option | Why, or why not |
|---|---|
| Publish on the strength of the ledgers' outboxes | A ledger that is lost, and counters that restart, would lose a published minute. |
| Partial runs in the day's log, some seconds before the minute's end | Each costs a pass over the changed keys and a merge. Look-ups would read a number of runs that depends on the traffic. |
| A journal of the rows as they come, 29 bytes each | The disk is already the limit. Replaying them needs the plan, the seeds and the known keys, which an abandoned day no longer has. |
| A journal for each shard | 48 syncs on the release's path |
| **One journal for the node, with ordinals and new ids: about 9 bytes a row** | One sync. It turns into an ordinary checkpoint with no more than the day's log, and the usual audit then checks it against the digest. |

Three rules keep it small in effect:

- It is sealed only once the minute is agreed, so it promises exactly what a checkpoint would. The controller did not change.
- Whatever goes wrong with it, such as a slow or full disk or a backlog of minutes, the release waits for checkpoints as before.
- At most one minute of a copy rests on it. Its checkpoints start a second after the seal, one shard at a time.

## Measured

Milliseconds after the minute's end, on the second of three nodes, at 1.5 million heavy events a second on a quiet machine:

| Seals came | Closed | Agreed | Journal synced | Published | `latest` shows it | A first top answers |
|---|---|---|---|---|---|---|
| 17 | 45 | 59 | 68 | 111 | 124 | 295 |

In five minutes of light listeners on a saturated disk, the sync took 18 to 46 ms four times, and 269 and 309 ms in two stalls. The seals took up to 1.3 s there.
A process's first top takes 0.17 to 0.3 s, and a profile shows mostly the loading of classes. Later ones took 0.11 to 0.2 s in the overloaded run. Those two, and not the counters, now decide the lag.

## The day's length

`bench/run counter --hours 3,23`, one run for each line on a busy machine. Times are processor time in ms.

| | Release at 03:00 | At 23:00 | Look-up at 03:00 | At 23:00 |
|---|---|---|---|---|
| With the journal | 6.3 | 14.8 | 0.098 | 0.195 |
| Look-ups remember that a run is in memory, and its last ordinal | | | 0.086 | 0.134 |
| The pass over the candidates makes bit masks and stores nothing (not kept) | 6.7 | 15.0 | | |
| Candidates far below their bar rest | 6.1 | 7.3 | 0.107 | 0.130 |

Two thirds of a late look-up's work in the shard was `mincore` over every page of the day. The look-ups of the last two measured lines ran the same code, so their ratio is 1.2 to 1.6.
The price is that a run's first evicted pages can go unnoticed for a second. The deadline of look-ups still covers that second.

I had taken the pass over the candidates to be bound by its stores. Only reading fewer records helped.
Work off the release's path still grows with the candidates: each minute looks at all of them, and sets a new bar for one in 256.

## A row's cost, once more

One thread took 27 million rows of light listeners through a ledger's outflow and 48 counters. The variants ran at the same time, on a machine at a load of 140. Figures are ns an event and copy, the mean of six rounds.

| Tried | Before, after | Kept |
|---|---|---|
| Summing a block of rows in one loop, with one word for a tally's key | 54, 38 | Yes |
| The same without a branch on whether a key finds its row | 54, 41 | No |
| Sorting keys by their length inside `SipLanes` | 26, 17 in the ledger, and about 4 more in the counters | No |
| Masked addresses in the counters' tables; a loop of its own for the keys that a search left | Nothing above the noise | No |
| Sums of counts only for pages that are on the disk | Nothing above the noise here. They had 7% of the counters' samples in a cluster. | Yes |

The counters take 70 to 100 ns a row there, spread over thirty methods, against [a roofline](counter-rows.md#the-roofline) of about 80 for the same steps. With the outflow they are a fifth of a cluster's time with light listeners, and about a tenth with heavy ones.

## When a minute is counted and saved

A counter shard's three replicas need no consensus, since the ledgers have already fixed their input. Each counts
[the same rows](../docs/internals/shuffle.md) by itself: up to four times a second, and at once in a backlog or in a minute's last 3 s.

When a replica has the seal of every ledger shard, it closes the minute, decides which keys become [listed](../docs/internals/privacy.md#listing), and reports a
*digest*. That is a checksum of the day's plan, counts and listings so far. Digests are chained through the day, so the newest one vouches
for all earlier minutes. The replica then rests until a second after the minute's end, which leaves the processor to the release.

1. **Agree.** Two replicas of every counter shard must report the same digest, all shards must have read the same history of the ledgers,
   and their rows must [add up to the ledgers'](../docs/internals/shuffle.md#sums). A majority of the controller's processes also confirm that the minute's
   [seed](../docs/internals/releases.md#salts) has served no other counts.
2. **Save.** A node writes a minute of over about 100,000 rows to a write-ahead *journal* while it counts them, so the release waits for
   only one short sync. Checkpoints follow a second later, or are made from the journal after a crash. A smaller minute, a backlog of
   minutes, or a minute whose journal fell behind is saved by checkpoints at once. Until a checkpoint has written the minute's history, readers get its counts from memory.
3. **Publish.** The controller logs the minute with one digest for each shard.
4. **Witness.** A majority records the minute [outside the data directory](../docs/internals/releases.md#witnesses). Only then is it shown.
