# The fault checker

## The problem

A test by the author of a mechanism shares that author's mistakes. So the checker was written, by a model, from the
promises and the user docs, and had made its first runs before its author opened the server's code. It uses HTTP, the
public Java client and the harness that starts local nodes. The planted bugs came afterwards.

## Design

**Record, then judge.** Clients only write a `History`. `Judge` is a pure function of it, so a unit test can doctor a
history and see it rejected. Each request is stamped with what the client knew when it left and when it came back: bounds
on the cluster's clock, and the newest minute that had been read. That is all the ordering that the promises need. Counts
are sums, and each verdict names its minute, so no search for a linearization is needed.

**Doubt is the hard part.** An attempt without an answer may be counted at any later time: a paused node forwards it when
it wakes. A later `capped` or `late` does not settle it. So each count has a lower bound (acknowledged events) and an upper
one (those, plus events in doubt). A wide gap would hide a double count, and four things keep it narrow:

- Every event is sent until it has a verdict. A `duplicate` names the minute, and ends the doubt.
- Events near the edge of lateness have 16 keys of their own.
- An event for which its listener's acknowledged events left no room is not allowed for. If it was counted, a cap was
  broken, and the count shows it. This is how P4 is checked for events that nobody saw acknowledged.
- A test clock waits while more than four minutes are unpublished, or an outage would make the whole backlog late.

Between 0.1% and 0.6% of events stayed in doubt.

**Resending events that have a verdict** is a second way to see loss. 15% are sent again, 10 ms to 100 s later. A lost
event then comes back as `counted` or `capped`, which shows even under noise, and even if nothing is published again. It gave
the first evidence for three of the planted bugs.

**With noise**, a count must lie within 8 standard deviations of its bounds, which catches only gross errors. The sharp
checks there are that a key and minute has one value, and that the noise over 400 keys is between half and twice its stated size.

**Targets** are measured with the Java client, whose batches span the shards. HTTP through a paused node would measure
the checker's own timeout. For the same reason the clock is moved, and `latest` is read, through a new random node every
100 ms without waiting for the last answer, so a release's lag reads up to about 0.3 s too high.

## Planted bugs

`bench/planted/run` counts a bug as caught only if the expected promise is reported broken. A cluster that merely stops
does not count.

| Bug | Fault | Violations |
|---|---|---|
| No restart gate | `FORGETFUL_LEDGERS` | P2 1,087; P4 313 |
| Acknowledging before the commit | `LONE_NODE_LOSES_DISK` | P2 366; P4 24 |
| Ids forgotten at midnight | none | P2 2,717; unjustified refusals 66 |
| A release without one ledger shard | none | P2 2,577 |
| A download without unreachable counter shards | `KILL_ALL`, `LONE_NODE_LOSES_DISK`, on 5 nodes | P3 8; P1 4 |
| A new secret after a restart | `SPIKE`, `KILL_ALL`, with noise | P1 4,796 |
| A rollback goes unnoticed | the last act | P1 85; P2 403; P3 174; P5 1; `latest` 59 |
| Points never run out | none | P4 664 |

What they taught:

- **The missing gate was missed at first.** Under `FORGETFUL_MAJORITY` the cluster stopped for good and gave no wrong
  answer: the controller's log went back with the ledgers', which is what the witnesses are there to notice. The bug stayed
  as it was and the workload changed. `FORGETFUL_LEDGERS` holds the test clock, so that the controller has nothing to
  forget. On the real clock, that is any fault that fits within a minute.
- **An early acknowledgement needs a lost disk to show.** After a mere kill, the gate makes the group wait for the longest
  log, which has the entry. This is from reading the gate; the variant was not run.
- **Acknowledging before the sync cannot show on one machine**, since a killed process's writes stay in the page cache.
  It needs real power loss, and was not planted. Acknowledging before the commit stands in for it.
- **A secret changed in the controller** changes the plan's fingerprint, which counters check. So the planted bug swaps the
  secret below the fingerprint. Likewise the missing ledger shard is missing in every copy, or they would not agree.
- With `KILL_ALL` alone, the new secret gave 3,050 violations in one run and 2 in the next. A value must have been read
  before the restart, so some minutes now pass first.
- The partial download is caught only by reads that fall into a window of a few seconds, so it has the thinnest margin.

## Bugs found

No broken promise, in the runs that [docs/faults.md](../docs/faults.md#the-checker) sums up.

**One missed target, since fixed.** In 8 of 72 pauses, acknowledgements waited 3.2 to 6.3 s; in none of 22 kills.
[paused-leader.md](paused-leader.md) has the causes.

The checker's own weaknesses, found by reading its logs:

- It deleted a run's logs unless a promise was broken, so the first missed target left nothing to read.
- A random victim often led no shard, because it had just been restarted: a pause then "cost" 0.2 s. The victim is now the
  node that leads most ledgers, and the same fault usually costs 1.2 to 1.9 s.
- Damage to a random file mostly hit scratch files, locks and verdict totals. Files are now picked by kind.
- A test clock moves only once every ledger has a leader, so after a kill at a random time the next minute ends after
  the failover, and its lag flatters. The faults timed at a minute's end are the honest measure.

## What it cannot see

- Local faults include no power loss, partition, slow link, full disk or wrong clock. Those need `--dir` and faults from
  outside, or the other tests.
- It knows one shape of settings: the default key, `lookups = "any"`, squared caps and no rollups. Spaced caps, rollups,
  estimates, risers, streams, CSV and Parquet are not checked under faults.
- It cannot show that the noise is private, only that it is there, has the stated size and never changes.
- A seed fixes the order of faults and their victims' shuffle. It does not fix timing, so a failure may not repeat; the
  cluster's folder and logs are kept.
- The real clock's midnight is crossed only if a run happens to span it.

## Tests that were changed after they failed

A second model read each such change and judged whether the new test is as strict.

| Test | Verdict | What was done |
|---|---|---|
| `KafkaIT` | It relied on a killed connector's last batch arriving. It now reads every record again, which is stricter, but no longer proves that records were in flight at the kill. | Open: needs a proxy that withholds answers. |
| `LostLedgerIT` | It had stopped checking a restarted survivor against a saved release. | Both cases run. |
| `WrongClockIT` | It never read the first round's minute again. | It does. |
| `WithholdingIT` | It no longer replaces both dead nodes. | Open. |
| `OverloadIT` | Its refusal may come from the paused node, not from the flood. | Open. |
| `EstimateStabilityTest` | Its first limit, no more swing than the count, was missed by the product on very large keys, and the limit was widened. | Renamed to say what it holds. The first aim is still missed. |
| `StoredDayTest`, `MembershipIT`, `EnduranceIT`, the ledger's reference | As strict as before. | |
