# A review of the code's shape and of the manual

These are four reviews, each by a model that wrote none of the code. None is an expert's.

## The first review

The code was searched, not read line by line: for runs of six or more alike lines, for members that nothing names, for comments
that name something gone, and for the usual repeated plumbing (clocks, waiting loops, ports, threads, formats). The manual
was read whole, against each command's `--help` and the settings' parser. Scripts checked its links and anchors, and that the
options and tests that it names exist. The metrics and most limits were compared with the code. No example was run, and no
figure was measured again.

The expectation was a private copy of each helper in each package. That was mostly wrong. Of the 60 largest pairs of alike
lines, nearly all are lists of options or fields, or the copies under `experiments/`. No Java file reached 400 lines, and one
constant was unused. Three test fixtures each implemented `ClusterView`; they now share `StagedViews`.

The limits and defaults that were compared matched the code. Its faults lay between pages: a node's files and ports stood twice, the
demo's settings passed for the defaults, the sampler's reserve had two unexplained values, and no page defined the terms
that all of them use.

## The second review

It came after several models had rewritten the log, both tables, the feed and the reads side by side (from commit c4a80fe).
Those parts, the controller, the client's sending and the new benchmarks were read, about a quarter of the main code. The rest
was searched as before, and every test that had changed was [judged](fault-checker.md#tests-that-were-changed-after-they-failed).

The guess was again that parallel authors had each built the same thing: allocators, write paths, hedging. They had shared
the large parts, `HugePages` and `DirectOutput`. What they repeated was too short for a search by six lines, or was one
decision spread over several files.

| Finding | Now |
|---|---|
| Peer methods' numbers stood in eleven files, and again as literals in a benchmark. A new one needed a search. | `PeerMethod` |
| The limits of a sixth, a third, two fifths and two thirds of memory depend on each other, and stood in two packages. | `MemoryShares` |
| `HugePages` also bound the C library and steered mapped files. The unchecked view of all memory was made twice. | `NativeMemory`, `MappedFiles` |
| `LedgerService` also measured disk and memory. | `Capacity` |
| An array's checksum stood four times, and loops for a whole read or write five times. | `Crc`, `FileChannels` |
| Four places copied a `Topology` to change one field. | It has methods for that. |
| Benchmarks parsed metrics twice, judged the latest release twice, and read a process's CPU time in five places. | `Gauges`, `Latest`, `Processes` |
| The server used two classes each named `Segment`, `Standing`, `Release`, `Releases` and `Stamp`. | `LogSegment`, `ChunkSegment`, `ReplicaStanding`, `ShardRelease`, `ShardReleases`, `MinuteStamp` |
| The stand-in that hides an absent key was computed in two places. | `KeyId.standIn` |
| One method was dead, and the formatter had broken four comments. | Mended |
| The sizing rules predated both new tables: 75 bytes of disk an event, against 37 to 45 measured. | [A table](../docs/reference/nodes.md#sizing), which says what is extrapolated |
| `experiments/` had no index. | It has one. |

No stored byte or message changed. None of the moved code runs for each event, so nothing was timed again.

## The third review

It read most changes to the server and the client from commit 8e1b903 to e3b33da: prepared splits, the client's windows,
paced handshakes, thread priorities and spilled keys. The benchmarks' changes were only searched. No six lines had been
written twice, and no new member was unused. But fixes made one at a time had given four files a second job.

| Finding | Now |
|---|---|
| `Dispatcher` chose what to send, and also sent it and acted on the answers. | `Courier` does the last two. |
| The waits after a failure were spread over `ShardLane`, `Pacer` and `Dispatcher`, and a flag chose between two kinds of retry. | `Backoff`, and a method for each kind |
| `Planner` planned ledgers and counters, which share only the choice of nodes. | `CounterPlanner`, `NodePool` |
| `LedgerMachine` and `Seed` each wrote the ledger's file, and five places published a split's phase. | `LedgerFile`; the lock's release publishes it. |
| The manual had the old intervals of polls, reports and requests, and nothing on the client's windows or on thread priorities. | Rewritten from the code |
| The rolling restart waited 5 s for `status` to notice a stopped node. Reports are now rarer, so from 84 nodes on it could have gone on too early. | 15 s |

No stored byte or message changed, and nothing was timed again.

## The fourth review

It followed the redesign from commit 08d2bd7 to 99d32dbf: storing copies, shrinking groups, pushed rows, cells, the catalogue and known keys. That is
28,000 added lines, and the review was short. The compiled classes were searched for methods that nothing calls, and the sources for unused
constants and peer methods, runs of four alike lines, and comments that name something gone. The planners, the voters' rule and the guards of memory were
read, and of the rest mostly the classes' first comments. Eight pages of the manual were read whole, and some of their limits compared with the code. No example was run.

The guess was that the polling feed and the third deciding copy had left code behind. They had not: one overload was dead, and it was older. Every peer method is
in use, and no run of alike lines was worth sharing. Three comments were mended. The manual lagged more: eight slow end-to-end tests were not always marked as slow, a sum's noise was
out of date, and some pages did not say that loads can be put off, or that a split makes the storing copy load.

These would change behaviour or a message, and are open:

| Finding | What would mend it |
|---|---|
| `ReplicaStanding.snapshotIndex` is still sent, but nothing reads it since `SnapshotFacts`. Only tests read `ReplicaStatus.snapshotIndex`. | Drop the first at the next revision of the peer protocol. |
| Whether a copy may load is decided twice: by the controller (`StoringPlanner`, `MemoryForecast`, `LoadReserves`) and by the node (`LoadGuard`). Each adds its own quarter for growth, and the view does not show a load that was put off. | One rule on `NodeMemory`, and a report that the planner acts on |
| Four parts each judge a node silent, with their own times: `NodeReports`, `Voters`, `Reachability` and the feed's `Link`. The client's `Door` is a fifth. Under overload they can set each other off. | They must work without each other, but their times could follow from one table. |
| Two hops are built four times: for events (`CellDoor`), rows (`Relay`), reports (`CellHead`) and reads (`RelayedPeers`). They share `Cells`, and each has its own way round a failed relay. | One choice of a stand-in for all but the client |
| A leader checks twice that its successor keeps up: within 6 entries in `LeaderFitness`, and within 16 in `RatisRun`. | One limit |
| "Catalogue" is both the stored one and the file of keys in `get --catalogue`, while `replay --catalogue` takes the first kind. | Another name for the option of `get`, which would break scripts |
| `PeerMethod` keeps the old names `LEDGER_STAMINA`, `ROOM` and `TESTIFY`. | Renaming them after their classes |

## Left as it is

| Finding | Why it stays |
|---|---|
| Two allocators of 32 KiB pages, `Memory` and `Pages` | A ledger's pages belong to one thread, are reused one by one, and need references of four bytes. The counters' are shared by shards, freed by the day, and may lie in a file. One class would be both with switches. |
| A third way to hold memory, `RunBuffers` | Its buffers are of any size and have readers on other threads, so it uses the JDK's checked arenas. |
| Three ways to write: `ChecksummedOutput`, `DirectOutput` and `SectionWriter` | The first is built on the second. The third writes files that look-ups read through the page cache, and goes back to fill in headers. [The manual](../docs/internals/architecture.md#the-code) says which to use. |
| Four loops that try another node: `ClusterRead`, `Pull`, `LeaderCaller` and the client's `Courier` | A read races copies after 3 ms, a pull hedges only an overdue seal, a call to the controller goes round in turn, and the client must never have two tries of a batch open. They have no policy in common. |
| `ControllerLeader` also puts the status together. | Half of its fields are the term's own clock and lag. `Diagnosis` has the rest. |
| The gap of 160 ms between entries stands in `ShardLane` and in `Pace`, and the wire layer sets two priorities without `Urgency`. | The client cannot import the server, and only speed depends on their agreeing. |
| `SipLanes` repeats the round of `SipHash`. | It is laid out for vector instructions. A test compares the two. |
| `Capacity` learns of the counters' memory through a setter. | The counters need the ledgers' feed, so they are built second. |
| The fault checker and the fleet runs each have their own `Nodes`. | The checker must record every failure and its doubt; a fleet run only tries again. |
| `LocalCluster` ships, with a few methods that only tests and benchmarks call. | `up` and `demo` use the rest, and a second harness would drift from theirs. |
| `ControllerLeader` and `PlanningRounds` each turn `nanoTime` into milliseconds, and several files mix bits with the same constant. | It is a line or two each. Some of the mixes fix stored bytes or a seed's events. |
| Failed futures are unwrapped in several ways: `RpcException.unwrap`, `Waiting`, `SealedBackups`, `Proposer`. | Each maps failures to its own layer's answer. `SealedBackups.await` has no time limit of its own, and relies on the RPC's. |
| `plan.EventSample` and `replay.Intake` each keep a count of the records read and refused. | It is a dozen lines. A third such reader should bring a shared one. |
| A day's 1,440 minutes are defined in `privacy`, `server` and the fault checker, and are a literal in `generator`. | `privacy` has no dependencies, and the checker should not share the server's arithmetic. |
| Some class names are used in more than one package. In the server and the client they are `EventBlock`, `Link`, `Listings`, `Reply`, `Routes` and `Slots`. | Each is clear in its package, but a search by name finds both. |
| `bin/node.options` limits the optimizing compiler by package and class name. | It was measured, and `NodeOptionsTest` fails if one of our patterns names no class. Nothing notices a new hot class outside them. |
| `--format` takes different values from command to command, and `--dir` is a node's folder for `node` and a cluster's elsewhere. | Each is explained in its command's help. |

Three findings that the first review left were mended later: tests share one polling loop and one finder of ports, and
`caps.points` [changes no other default](estimates.md#the-default).
