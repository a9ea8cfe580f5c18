# The seeded simulation

## Whole nodes

The first simulation, described below, drove the pure parts from test code. It ran 30% of the server's lines, and none of
publishing, witnesses, the feed or the client. Those are blocking code on some dozens of threads.

### Options

| Option | Verdict |
|---|---|
| Rewrite each service as an event-driven owner of its state | Not built. It gives the fastest simulation and fewer hand-overs, but turns every sync and every wait into a callback, in a layer that is to be redesigned. |
| Rewrite bytecode on loading, so that the JDK's clocks and threads are simulated | Not built. The product stays as it is, but nothing in its code then says what it may use. |
| **Hand in an `Environment`, and run the product's threads as virtual threads on one seeded scheduler** | Chosen. 90 files changed by a constructor argument, and blocking code stays. It needs `--add-opens` and four private members of `VirtualThread`. |

The disk needed no new interface: a `Path` carries its file system, so the simulation is a `FileSystemProvider`. The model of Raft
lies in the product's package, and shares the restart gate and a replica's directory with Ratis. That puts the planted bug in
the gate within its reach.

### What broke determinism

| Cause | Cure |
|---|---|
| The JDK wakes a thread that waits for a monitor from a thread of its own | That wake-up is ignored. After each step of a process, its blocked threads try again in order. |
| Prometheus samples exemplars on a real thread, and shares a lock with it | Switched off. Any wake-up from a real thread now fails the run, which is how this one showed. |
| `ViewBoard` woke its waiters in the order of identity hashes | A queue. Two fresh JVMs gave the same trace; it differed only after other seeds had run. |
| Answers to orders were written from `Map.of` | Sorted by key. This one was found by reading. |

### What it found

| Within | Bug |
|---|---|
| 4 seeds | `abandon-day` just after a restart dropped the ledgers that an unsaved release needed, and so lost the whole day's releases. The guard took "no report yet" for "nothing to save". |
| 80 seeds | After a rollback and `abandon-day`, an old ledger acknowledged an event in the moment before it was removed. |
| 110 seeds | One flipped bit at the end of a folder's mark kept its node from starting. |
| 190 seeds | A lagging counter saved minutes under a wrong secret, and stayed stopped after the restart that should cure it. |

One failure was the simulation's own: it restarted a node while another was gone for good, which is a stated limit of the gate.

### Scale

At 200 nodes, two thirds of the time went into the feed's two ends and the counters' pulls, which looked at every shard at every
wake-up. A real node pays the same. They now look only at what has changed, and the feed's share of the profile fell from 55% to 24%.
Two minutes had not finished after 280 s; five now take 389 s, at 134,000 steps a simulated second and 10 microseconds a step.

The aim of five minutes of 1,000 nodes in a quarter of an hour is missed. Each node polls every other about ten times a minute, which
makes 50 million polls of about ten steps each. The aim leaves 18 microseconds for a poll. No tuning closes that gap: it takes
fewer messages in the product. Several real threads, in windows as long as the network's latency, were not tried, since the
JDK's own shared locks would then decide the order. Huge pages are switched off, which took the run from 30 GB to 17 GB.

### The test clock

Six services asked whether the cluster had a test clock. Polls now keep the machine's rhythm on either clock, the controller times
its wait for a release by the steady clock, and a ledger logs a time within a minute when someone waits for it. Splits and hand-overs
are timed by the minute's end, which a standing clock cannot foresee, so they still ask whether the clock flows. Preparing splits
at once on a standing clock would remove that, but a clock that is set too soon afterwards would then skip the split.

## The first simulation

### The problem

The fault checker runs real processes, so it sees a few hundred interleavings an hour and cannot replay one. The rare
orders (a report from before a move, a seal that arrives twice, a snapshot taken across a split) need millions of steps.

### Where to cut

| Option | Verdict |
|---|---|
| Whole nodes on a simulated clock, network and scheduler | Ratis and Jetty start their own threads and read their own clocks. Not possible without replacing them. |
| Each state machine alone against a reference | Exists for the ledger and the counter, but misses the faults between them: trimming, lineage, agreement. |
| **The real ledger, outbox, counter copy and controller decisions, with Raft as one given order of entries** | Chosen. |

So the simulation says nothing about Raft, the restart gate, the feed's polling or the witness files. The raft package's
soak test and the fault checker cover those.

The oracle sees only verdicts. It recomputes the caps and the counts itself, adds the day's noise, and compares every
answer that a copy gives. After the faults stop, all minutes must be published and three copies must answer for each.

### What it cost

Outboxes and checkpoints are real files, since torn and stale files are half of the counter's logic. On a disk a seed took
about 6 s, nearly all of it in syncs; in `/dev/shm` it takes about 0.3 s. The one source of chance inside the product, the
order in which a copy tries its peers, is taken away by letting only one peer answer.

### Can it fail?

Each bug was planted by hand and run on seeds 0 to 29.

| Planted bug | Caught as |
|---|---|
| Ids are forgotten at midnight | P2, counted twice |
| The open minute follows an older entry's time | P2, counted in the wrong minute |
| Counters ignore a split's child | P1 and P2, a wrong value |
| Ledgers drop rows once published, before counters have saved them | P3, releases never resume |

### What it found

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

## Measured again for 4.0.0

At 99d32dbf, 70 seeds ran 82% of 15,120 lines. The server has doubled since, and they run 69%. At 496ae996, 600 ordinary seeds, 180 ordeals and 40 seeds with cells, each from seed 1000 on, found no violation.

`rollup-loses-rows` is no longer caught. It plants its bug in `Outflow.add`, while `Outflow.addAll` takes the open minute's rows past that line, so 200 seeds have the same trace with it and without.
A test checked only that each patch applies, which is how this went unseen. [T270](bugs/T270.md) mended both.
