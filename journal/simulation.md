# The seeded simulation

## The problem

The fault checker runs real processes, so it sees a few hundred interleavings an hour and cannot replay one. The rare
orders (a report from before a move, a seal that arrives twice, a snapshot taken across a split) need millions of steps.

## Where to cut

| Option | Verdict |
|---|---|
| Whole nodes on a simulated clock, network and scheduler | Ratis and Jetty start their own threads and read their own clocks. Not possible without replacing them. |
| Each state machine alone against a reference | Exists for the ledger and the counter, but misses the faults between them: trimming, lineage, agreement. |
| **The real ledger, outbox, counter copy and controller decisions, with Raft as one given order of entries** | Chosen. |

So the simulation says nothing about Raft, the restart gate, the feed's polling or the witness files. The raft package's
soak test and the fault checker cover those.

The oracle sees only verdicts. It recomputes the caps and the counts itself, adds the day's noise, and compares every
answer that a copy gives. After the faults stop, all minutes must be published and three copies must answer for each.

## What it cost

Outboxes and checkpoints are real files, since torn and stale files are half of the counter's logic. On a disk a seed took
about 6 s, nearly all of it in syncs; in `/dev/shm` it takes about 0.3 s. The one source of chance inside the product, the
order in which a copy tries its peers, is taken away by letting only one peer answer.

## Can it fail?

Each bug was planted by hand and run on seeds 0 to 29.

| Planted bug | Caught as |
|---|---|
| Ids are forgotten at midnight | P2, counted twice |
| The open minute follows an older entry's time | P2, counted in the wrong minute |
| Counters ignore a split's child | P1 and P2, a wrong value |
| Ledgers drop rows once published, before counters have saved them | P3, releases never resume |

## What it found

The first 60,000 seeds found nothing. After the planner and the counters had been rewritten, seed 11942 lost a closed day.
One copy had fallen behind and was drained, one lost its disk, and the operator drained the third while it ran. It then crashed
before anyone had fetched the day from it. The planner took "draining and silent" for the operator's consent to give the node
up, ended the move, and the node deleted the last copy when it returned.

| Fix | Verdict |
|---|---|
| Give up only a node that was already down when its drain was ordered | It may be restarting, and the operator has not been told what it holds. |
| Give up after a longer silence | The same loss, more rarely. |
| **The drain waits, and `admin give-up` ends it** | Chosen. Nothing is lost without an order that says so. |

With the fix, seeds 0 to 99,999 passed. The fault had shown in one seed of the 26,000 that ran before it, so the 200 seeds of
`bin/test` would hardly ever meet such a thing. The long run is worth repeating after any change to the planner.
