# Recovery

## The problem

The ledger that [judges once](judging-once.md) can open its state in seconds, but nothing around it had been made for that. A start read the whole snapshot and replayed up to 256 MiB of log a shard.
A copy that broke off began again. Admission was all or nothing, and leads went to cold copies. No wait had been measured.

All figures here are single runs on a shared machine at a load of 60 to 170, whose cores gave a node about four fifths of their time. They show causes, and are no results.

## Serving before the files are checked

| Option | Verdict |
|---|---|
| Read everything first | 2.5 s for each GB on disk at 400 MB/s, and a node's disk holds about twelve times what it leads |
| Check only sizes | Tried before: a damaged copy counted as sound |
| **Serve, read in the background, and count as `starting` until then** | Chosen. Only the listeners' files wait, since each of their blocks is checked when it is used. The outbox is still read first. |

That alone would keep a graceful restart from being whole for a minute. A restart adds no risk to files that nobody touched, so an orderly stop leaves a mark, which spares one start within ten minutes.
The mark is void in a copied folder, and if any file is newer than it. The simulation's snapshots are below the 16 MiB from which the reading is put off, so only `StateFilesTest` covers this.

The periodic read of a running replica had silently given up whenever the snapshot was replaced, which under load is every few seconds. It now follows the files into the next snapshot.

## Catching up

The plan was to fetch only the files that a member lacks. But every copy makes its own checkpoints under its own key, so a member that was away lacks *all* of the leader's files. Two things help instead:

- The log is the difference. It is kept while it is under a quarter of the files' size, within the disk that logs had before.
- Files are shared after a first copy. So a copy resumes, and one that outlasts the log is followed by a small one. Before, a shard whose copy took over a minute could have been copied for ever.

Files are matched by their random names. Size and checksum are not enough: files that end in their own CRC can all have the same one.

## Admission

| Option | Verdict |
|---|---|
| Refuse all events past a limit | A slow follower that becomes needed stops its shard until it has caught up. |
| Admit during a share of each second | On paper it limits nothing: producers fill the leader's queue of 8 MiB in any opening. |
| **A byte rate that halves eight times between the limit and twice the limit** | Chosen. It needs no estimate of the machine's speed. `ThrottleTest` shows it settle for followers from 0.5 to 30 MB/s. |
| Slow a node's own leads for the debt of its followers | A node that catches up after a restart would delay events needlessly. Giving the debt the priority of verdicts has the same effect only when the core is full. |

The first limit for overdue checkpoints, 32 MiB, was less than one checkpoint takes in, and throttled shards whose upkeep was only waiting for its turn.

## What the benchmark found

**Nodes ran out of heap** a minute after a power cut, while the producers' queues kept them saturated. A follower queued the opening of all its slots at the lowest priority, and each opening keeps every later
entry in the heap. That cause was found by reading, not in a dump. Now a shard has one such opening, which is given up once 16 MiB are kept for it, and a busy node warms no followers. The queues of the judging threads
have one limit for the node. The next run, at a lower rate, had at most 439 MB of heap after a collection.

| Four pinned nodes, about 0.1 GB led by each | Wait, s | Lag, s | Whole, s |
|---|---|---|---|
| Before the throttle and the heirs, at 124,000 events a second, with memory for only half the slots: one kill | 2.4 | 0.8 | 21 |
| One kill after saturation | 3.9 | 0.9 | 19 |
| A power cut | 21.6 | 11.7 | 19 |
| A graceful restart | 2.0 | 0.5 | 14 |
| A drain | 0.4 | 0.9 | Over 40 |
| With them, at 250,000 a second and with memory to spare: a power cut | 20.0 | 17.0 | 22 |
| A graceful restart | 0.7 | 0.7 | 19 |
| With them, at 80,000 a second, 0.04 GB led: a graceful restart | 0.8 | 0.7 | 16 |
| Then with memory for only about the led slots: one kill after saturation | 3.7 | 0.9 | 19 |
| A second fault | 10.2 | 14.7 | 17 |
| A drain, while all shards split | 3.6 | 1.3 | 24 |

The nodes of the last four rows could not rank their threads.

In the second power cut the nodes listened after 3 to 5 s, the controller had a leader after 6, and the ledgers started after 7. Their leaders had replayed after 11 s and were warm after 14 to 18, while the counters recounted the minute.
Of a node's first 12.6 processor seconds, the compilers took 4.6, the counters 2.3, the main thread 1.2 and opening slots 0.7.

## A faster start

Three nodes of one cluster were killed and started together under load, each with other options, twice. Times are processor seconds.

| | The first 6 s, about until the controller has a leader | The first 12 s |
|---|---|---|
| No cache | 7.1, 6.4 | 13.8, 12.8 |
| An AOT cache with profiles | 4.6, 4.8 | 11.9, 11.7 |
| The same without its profiles | 4.5, 4.1 | 11.4, 10.3 |

So the cache saves about 2 s, and the profiles nothing that shows: they only move the optimizing compiler's work earlier. The file fits one JDK, so `hushcount train` makes it on the machine. It did not work on a machine
with 125 GB, whose heap was too large for compressed pointers, so the heap is now kept within them.

The optimizing compiler took 1.8 to 2.3 of the 4.2 to 4.8 s until a node listens, for code that runs once. At the lowest priority it took 0.4 to 0.6, since the JVM drops queued methods that no longer run.
The starting thread now outranks it, for the same effect. Less than that is saved, since part of the work only comes later.

## What remains

- A power cut takes over 15 s on one core. Counters recount up to a whole minute, and about a third of all time is compiling, which only a JDK that caches machine code will end.
- A node's first TLS handshakes take up to 2 s, probably because the compilers outrank them. Holding the optimizing compiler back until the node has a view is untried.
- Ledgers start only once the controller has a leader, and hold their own elections after that.
- Elections do not favour a warm follower. A cold winner hands over only after a second of strain.
- A node that gets SIGTERM without a maintenance mark hands its leads to followers that may be cold.
- A split's child opens its slots from the files, though its parent had them in memory.
- The background read is not paced, and was not measured on a slow disk.
