# H94: three large nodes took only a million light events a second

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

**Fix.**

- A snapshot reads at most one older outbox file in a minute, syncs none again, and waits for the newest on its own thread. With [G15](G15.md)'s fix, that raised the median from 175,100 to 204,000 events per CPU-second.
- A few large machines start with up to three ledger shards each, which triples the time that an answer may take and the threads that judge.

**Not chosen.** Several lanes for one shard in the client would leave its one judging thread half busy or more. Sending as soon as 1 MiB waits was in the three runs with the first fix, and changes nothing in a backlog.

**Tests.** `OutboxTest.snapshotsReadOneOlderFileInAMinuteAndSoAllInTurn`, `FoundingTest.aFewLargeMachinesLeadSeveralLedgerShardsEachAlsoAfterAnAbandonedDay`.
