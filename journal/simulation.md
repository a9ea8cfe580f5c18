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

## The faults and checks of a run

    bench/run simulate --seeds 200                  # small clusters under random faults, as in bin/test
    bench/run simulate --seed 17 --verbose          # one run, with its faults and the nodes' logs
    bench/run simulate --relayed --seeds 50         # the same with two or three cells
    bench/run simulate --ordeals --seeds 90         # one defect that lasts, in each setting
    bench/run simulate --nodes 200 --cell-size 15   # one large cluster with 200 producers, for five minutes
    bench/planted/run --simulate                    # does it catch each planted bug?
    bench/simulation-coverage                       # which of the server's lines does it run?

| Part | In the simulation |
|---|---|
| Controller, witnesses, ledgers, feed, counters, reads, backups, the event parsers | The product's code, wired by the same `Services` as on a real node |
| The Java client | Its engine, without its sockets |
| Raft | A model with elections, appends, syncs, snapshots, replicas that are loading, and changes of members. The restart gate and the rule for who votes are the product's. The same contract tests (`RaftContract`) run on both the model and Ratis. |
| Processors | One or two cores a node, at half to full speed. Each wake-up, message, byte and applied entry costs time, and urgent threads go first more often. |
| Disks | In memory. A sync takes time. Power loss drops or tears writes that were not synced, and undoes renames. |
| Network | Latency, bandwidth, and the order of requests within a lane |
| HTTP, TLS, sockets, Ratis, the commands | Not run. [The fault checker](../bench/faults/README.md#the-checker) covers them. |

| Kind | Faults |
|---|---|
| Processes | Kill, stop, pause or power loss of one node; kill or power loss of all, also with one that stays dead (`declare-dead`); a restart beside a dead node; a starved processor; full memory |
| Network | Partitions, also one way; slow links; lost messages |
| Disks | Slow, full, empty, old or damaged, also old from a time when its group had shrunk |
| Others | A wrong clock; a spike; a replica that counts under a wrong secret; adding a node; growth that splits the ledgers; draining a live or a dead node; an operator's orders |
| A stale node, in seeds of its own | Both of its clocks jump; it misses a raise of the lateness; it leads the controller without room for the catalogue |
| Disasters, with the operator's way out | Two replicas lost (`declare-lost`); every disk rolled back (`abandon-day`) or emptied (then `restore`); the controller lost |

| Check | How |
|---|---|
| P1 | A question gets the same answer from every node, and again at the end. A mark of a delay is the same whenever it is as of the same release. |
| P2 | Each value that is read, less its noise, equals the count of the verdicts. No event is counted twice. |
| P3 | The latest minute never goes back, none comes before its end, and a download has every key above the threshold. |
| P4 | Each listener's counted events fit the day's caps. No event that fits is refused, unless its listener could be paced or, with large caps, has over 120 events. |
| P5 | No minute is published with two digests, no day under two plans, and a rollback halts the cluster. |
| Recovery | Within five minutes of the last fault every event has its verdict, releases have caught up, `status` has no problem, and each counter shard's three replicas answer for each readable minute. |
| Errors | No node throws or logs an exception that a fault does not explain. |

The command exits with 1 if a check fails. Its last line has these figures:

| Key | Meaning |
|---|---|
| `violations` | Broken promises, summed over the seeds |
| `max_lag_s` | From a minute's end until the first node knows its release, on the real clock |
| `messages_per_node_s`, `peers_per_node` | What the busiest server sends and receives, and with how many machines |
| `trace` | A hash of every step's time and every message's bytes |

An ordinary run ends its faults, so a cluster could pass it by waiting. With `--ordeals`, one defect stays until the cluster has shown twice,
80 s apart, that verdicts and releases go on with no operator. Meanwhile `status` may advise giving up
data only for replicas that are gone for good. Ninety seeds cover every combination.

| | |
|---|---|
| Defects | A disk that hangs, fails writes or fails reads; one cut link; a port that drops calls; a newcomer whose replicas never arrive |
| Beside | Nothing; midnight; a move; another node's restart, later or already under way |
| Clusters | Three nodes; four or five; two cells |

`SparingTest` makes one node ail, and stops another as soon as `status --wait`, `maintenance begin`, readiness or a drain says that it can
be spared. Verdicts and releases must go on.

`LastResortTest` gives `declare-lost` or `abandon-day` while a fault heals or shifts. The order may not act once the nodes are back, nor lose
an event that is sent after it.

## The costs and incidents of large runs

`--nodes` runs one cluster of one-core machines in three zones, at default settings. Each of `--producers` sends a batch every `--batch-ms`, and
all together send `--rate` events a second for each node. `--cell-size` sets its [cells](../docs/internals/scale.md), and `--faults` names faults of the small runs that strike in turn.
The model charges these costs:

| Cost on the fastest machine; the slowest takes twice as long | | From |
|---|---|---|
| A message, at each end | 27 µs | Measured: a request and its reply cost the sender 55 to 107 µs on one-core cloud machines. |
| A byte, at each end | 6 ns | Derived from what a loaded server's tunnels and network threads took. The even split is a guess. |
| A new connection, at each end | 9 ms | Derived from 1,600 handshakes between two fresh JVMs on slowed cores |
| Waking a thread | 10 µs | A guess |
| The events' own work | Half of each core, set aside | A guess, from servers that were 55 to 97% busy |

A simulated cluster takes thousands of events a second, not millions. So it shows storms of messages and of connections, but not of bytes, and at a low `--rate` it
sends fewer messages for events than a loaded cluster would.

`--incidents` strike three minutes apart, the first after 110 s:

| Incident | What happens |
|---|---|
| `COLD_START` | Every server is killed, and all start 10 s later with the producers' backlogs waiting. |
| `LEADERLESS_CELL` | For a minute a cell's nodes cannot reach each other, while everybody else can reach them. |
| `ONE_PERCENT` | One server in a hundred, all in one zone, loses power as a minute ends, and stays off for 70 s. |
| `ZONE_CUT` | For 45 s a zone reaches neither the other zones nor any producer. |
| `CONTROLLER_LOST` | The controller's leader loses power as a minute ends. |

An incident breaks `RECOVERY` if in any minute the busiest server has over three times the messages that it had before. It does so too if, in the
third minute, messages, lag or acknowledgements are over half as high again as before (the last two with 0.5 s to spare).

Before the last line comes one for each minute:

| Key | Meaning |
|---|---|
| `lag_s`, `ack_p99_s` | The longest wait for a release, and the p99 of the batches that were answered |
| `most_peers`, `median_peers` | The machines, producers included, that a server exchanged messages with |
| `most_messages_s`, `median_messages_s` | Sent and received in a second. `by_method` divides up the busiest server's. |
| `most_busy`, `median_busy` | The share that a server used of what the events leave of its core |
