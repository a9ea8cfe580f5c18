# H94: three large nodes on one disk do not hold 1.5 million light events a second (open)

**How it showed.** `bench/run peer --cases hushcount` was offered 1.5 million events a second. It acknowledged 0.94 to 1.19 million, on 6 of 32 cores.

**Wrong guesses.** The outbox of 2.9 GB was just one minute's rows. The counters were never behind, and the throttle's pressure was 0.1 to 0.4 on average, where it acts from 1 on.

**Cause.** A producer has one batch in flight for each shard, of at most 3 MiB, or 64,000 events. Three shards must therefore answer within 128 ms. Timers in six runs on a quiet machine showed 115 to 340 ms for full batches:

| Step | ms |
|---|---|
| Judging, on one thread | 60 to 90 |
| Looking ids up on the disk | 11 to 90 |
| Screening, replicating, syncing and applying | 40 to 160 |
| The client and the connection | 15 to 20 |

The disk was saturated, with about 500 bytes written and 280 read for each event. And each snapshot, of which the new ledger makes one every few seconds, read and synced every file of the outbox again, while applying waited for the newest to be written.

**Changed so far.**

- A snapshot reads at most one older outbox file in a minute, syncs none again, and waits for the newest on its own thread. With [G15](G15.md)'s fix, that raised the median from 175,100 to 204,000 events per CPU-second.
- A few large machines start with two ledger shards each, which doubles the time that an answer may take and the threads that judge.
- Several smaller costs are gone; [large-machines.md](../large-machines.md) has each one's gain.
- Effects are packed, and on an overloaded disk most rows are never written. That took an event from 515 bytes to 385; see [written-bytes.md](../written-bytes.md).

**What is left.** The machine's disk writes 400 MB a second once its host's cache is full, and the three nodes need about 580. So about every 30 s the rate falls, and events wait for up to 8 s.
An event also takes more processor time than in 3.0.0, since three copies check, store and merge each effect. The same entry has the profile, and what a cure would cost.

**Not chosen.** Several lanes for one shard in the client would leave its one judging thread half busy or more. Sending as soon as 1 MiB waits was in the three runs with the first fix, and changes nothing in a backlog.

**Tests.** `OutboxTest.snapshotsReadOneOlderFileInAMinuteAndSoAllInTurn`, `FoundingTest.aFewLargeMachinesLeadSeveralLedgerShardsEachAlsoAfterAnAbandonedDay`. `EffectPackerTest`, `HeldRowsTest` and `WaitingSnapshotTest` cover the last change. `WrittenBytesTest` shows what is left.

**In 6.0.0.** The bytes are the same, so this stays open. With the nodes' files in memory the same machine holds the rate, which shows that only the disk is left; see [full-pipeline.md](../full-pipeline.md).

**In 7.0.0.** The ledger's stored form and its bytes are the same again, so this stays open. Real one-core servers wrote about 440 bytes for an event; [one-beat.md](../one-beat.md) has their profile.
