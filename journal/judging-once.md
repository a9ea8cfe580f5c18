# Judging once

**Status.** This is the only ledger. The one that judged twice remains only to [finish an older format's day](older-day.md). The figures below are those of the first version, and
[what remains](#what-remains) is at the end.

## The problem

In 3.0.0 two of a shard's three copies hold every listener in memory, both judge every event as they apply the log, and a restart replays that log. Profiles with heavy
listeners gave the ledger 57% of a cluster's processor time. `plan` asked for 591 small machines for Tidewell's day, mostly for the second copy's memory. A second fault or a power cut cost 60 to 350 s.

## The design

Only the leader judges, and it does so before it logs. An entry holds *effects*, which say what each counted or tallied event changed, and the rows. Every copy
puts the effects into immutable files and the rows into its outbox. Listeners are in memory in *slots*, which a copy opens from its files when it wants them.
The package comment of `ledger.protocol` has the six rules that make this safe.

| Package | Job |
|---|---|
| `ledger.slot` | A range of one day's listeners in flat memory. It judges an event, replays effects, and audits the caps. |
| `ledger.files` | Runs, images and id files, under a key for each day |
| `ledger.protocol` | `Committed` applies entries, and `Judging` runs ahead of them. No clock, thread or socket. |
| `ledger` | `LedgerMachine` joins those to Raft, `ShardJudge` gives them threads, and `MachineUpkeep` has what a node's shards share. |
| `ledger.legacy` | Finishes a day that an older format began, behind `UpgradingMachine` |

`Proposer` is unchanged but for one seam, `Proposer.Log`. It still merges batches, paces entries and seals minutes.

An event takes this way on the leader:

1. A *round* takes all waiting requests, and puts their try numbers to the fence.
2. Each event's id is put to its slot's filter. Other threads look the few suspects up in the files, as of one commit.
3. The events are judged in the order in which they came. An id is known if the files had it, or if an entry since that commit has it (`Recent`).
4. The entry is proposed. The verdicts leave when it has been applied at exactly the position that it names.

If the slots do not all fit, steps 2 to 4 are repeated for one range of hashes after another. Seals need no slot, so they pass a round that waits for its slots. At first they passed look-ups too, but a review showed that one listener's resend could then move
other listeners' events into the next minute.

## Choices

Only the rows with figures were measured. The others were decided by reasoning.

| Question | Chosen | Passed over, and why |
|---|---|---|
| How an effect names its listener | By hash and tag: 36 bytes an effect | By slot and number: 24 bytes. Then new listeners and every halving of a slot must be logged, numbers change at a split, and all copies must cut slots alike. |
| Who makes checkpoints | Every copy, from committed files. The leader then opens the new image. | The leader writing its open slot would spare it a replay. But that slot is ahead of the log, judging would pause, and the leader would not audit itself. |
| Waiting for look-ups | The whole round waits | Putting off only the suspects would let a filter, which other listeners fill, reorder a listener's events, and so change which one is capped. |
| Rows in an entry | Plain keys, in the effects' order | Finished chunks would be cut for each entry, and so be many and small. With plain keys each copy hashes them itself, and can match each row to its effect. That check and the outflow cost 0.035 of one old judge for each copy. |
| Opening an epoch | When the first request comes | At the election. But a rescued or halted copy must log nothing, and the opening costs only one commit. |
| Knowing that the lead is lost | From the log alone | Asking the replica. A leader that is deposed and elected again with no other epoch between can simply go on. |
| What a snapshot is | Hard links, in Raft's own snapshot folder | A manifest with a copying protocol of its own. Links reuse the host's sealing, lending, seeding and watch for damage. Their price is that a copy that falls behind fetches all files again. |
| When the older format ends | At the first new entry that finds no open day in the old tables | A logged day of the switch needs a new field in the old snapshots. An event that is early for the first new day gets `retry` until midnight, once. |
| Destroying an old snapshot's key when it is deleted | Not done | A crash before the deletion would leave a snapshot that reads as if today were erased, and a leader would log that horizon. |

## Evidence of safety

`JudgingTest` runs three copies with real slots and files over a log that promises only a common order. Its faults are new and stale leaders, lost terms,
proposals that are refused, dropped, doubted, repeated or overtaken, crashes, short memory, erasure by the clock, and a split. They strike at random, and each kind also at each of 30
steps of one run. Every verdict and row is compared with `ReferenceLedger`, which has only hash maps. Refusals leave nothing in the log, so the `Oracle` asks whether the
reference gave that refusal at some moment between the question and the answer, in the order of the listener's events. `PlantedBugsTest` breaks each of the six rules from outside, and each is caught.

| Check | Result |
|---|---|
| The whole-cluster simulation, 200 seeds and 30 ordeals, with tiny limits | No violation. Six seeds run in `bin/test`. |
| `bench/run faults --seed 1 --duration 5m`, before the log was encrypted | No violation in 11 faults, among them old, damaged, rotten and hung disks, a kill of all, a crash during a move, and a midnight. The shards split from 3 to 6. |
| `bench/run faults --seed 2`, with ten named faults | No violation. They were a kill at a minute's end, a pause, power loss, a blackout, an empty disk, forgetful ledgers, two kills, a restart beside a dead node, adding a node and draining one. |
| `JudgingTest -Dseeds=600 -Dsweep=60` | Passes |
| `StoredLedgersIT` and `StoredFormatsIT -Dlong` | Pass unchanged, a folded folder included |
| `LedgerMachineTest`, on Ratis | Takeover, restart, move, rot, split, warm followers, erasure without a leader, and an upgrade through midnight |
| All of `bin/test -Dlong`, before the old ledger was deleted | 3,182 passed and 14 failed, none by a fault of this ledger. [They were ported](changed-tests.md#the-ledger-that-judged-twice-is-deleted). |

The simulation's first 24 seeds found one fault. A leader whose node was out of memory refused events for good, since the old cure, making its copy store, does nothing here. Such a leader now hands over.

## Processor time

`bench/run judging-once` plays one shard's day through both ledgers in turns on one thread, without Raft. The target is 0.5 of the old ledger's two judges. These single runs are from a machine at a load above 100, so only the ratios mean anything.

| Run | Leader | Warm follower | Cold follower | Old, both | Ratio, cold; warm |
|---|---|---|---|---|---|
| First, 16,000 heavy listeners | 1,967 ns | 868 ns | 627 ns | 2,288 ns | 1.41; 1.62 |
| 30,000 heavy listeners, with longer tails, fewer refills, faster slots, and snapshots by the log's size | 1,532 ns | 464 ns | 353 ns | 2,533 ns | 0.88; 0.97 |
| The same with 60,000 light listeners, a run so short that compiling weighs much | 1,870 ns | 661 ns | 496 ns | 1,133 ns | 2.5; 2.8 |
| The same with 402,000 light listeners | 9,969 ns | 692 ns | 532 ns | 963 ns | 11.5; 11.8 |

Light listeners must cost no more than before, so **the last row is the worst gap, and its cause has not been found.** It is the leader's alone, and comes late in the day. An untested guess is
that an open slot's filter overfills before its next checkpoint, so that most events are looked up on disk. Counting the suspects in `Pass` would show that.

In that first run a listener took 6.2 KB of memory against 14.2 KB, the log 42 bytes an event against 47, and 64.75% of the events counted against 64.22%.

The guess had been 0.46. A profile of 8,000 listeners shows where it went, in units of one old judge, so that the target is 1.0 in all:

| Part | Units |
|---|---|
| Checkpoints, three copies: repacking 0.43, replay 0.38, refilling filters 0.35 | 1.41 |
| Snapshots, three copies. The benchmark took about 20 times too many for so small a shard. | 0.64 |
| Judging 0.70, and the filters before it 0.10 | 0.80 |
| A warm follower's replay | 0.16 |
| Rows and their check, three copies | 0.14 |
| Look-ups | 0.13 |

So checkpoints are the lever, and even without them and the snapshots a small shard is at 0.54. The old ledger gets dearer as a shard outgrows the caches, so the ratio should be judged at 60,000 listeners.

## What remains

- Run the fault checker on more seeds, on five nodes, and with `--ordeals` and `--bulk`.
- `CapPlanner` and `plan` size listeners by the older tables' `ListenerBytes`.

**Speed, none of it tried**

- Find the leader's cost with many light listeners first: `bench/run judging-once --kind ORDINARY`.
- [Recovery](recovery.md#what-remains) has its own list.
- Both followers stay warm if there is room. Warming one would halve that cost, but elections would have to favour it.
- A round waits for all slots, and its look-ups do not overlap with the judging of the round before.
- Each entry is copied twice as it is encoded, and its buffers are new. Rows are not summed before they are logged.
- `Outflow` cuts chunks by constants of the program. For rolling upgrades they must be in the day's rules.
- On one core, opening slots competes with judging at the same urgency.
