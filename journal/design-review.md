# A review of the code's shape and of the manual

These are three reviews, each by a model that wrote none of the code. None is an expert's.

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
| The sizing rules predated both new tables: 75 bytes of disk an event, against 37 to 45 measured. | [A table](../docs/operations.md#sizing), which says what is extrapolated |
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

## Left as it is

| Finding | Why it stays |
|---|---|
| Two allocators of 32 KiB pages, `Memory` and `Pages` | A ledger's pages belong to one thread, are reused one by one, and need references of four bytes. The counters' are shared by shards, freed by the day, and may lie in a file. One class would be both with switches. |
| A third way to hold memory, `RunBuffers` | Its buffers are of any size and have readers on other threads, so it uses the JDK's checked arenas. |
| Two extendible hash tables, `SheetIndex` and `Slots` | They share only the doubling of the directory, six lines. One has readers on other threads, and each layout was measured in its own loop. |
| Three ways to write: `ChecksummedOutput`, `DirectOutput` and `SectionWriter` | The first is built on the second. The third writes files that look-ups read through the page cache, and goes back to fill in headers. [The manual](../docs/architecture.md#the-code) says which to use. |
| Four loops that try another node: `ClusterRead`, `Pull`, `LeaderCaller` and the client's `Courier` | A read races copies after 3 ms, a pull hedges only an overdue seal, a call to the controller goes round in turn, and the client must never have two tries of a batch open. They have no policy in common. |
| `Tenure` also puts the status together. | Half of its fields are the term's own clock and lag. `Diagnosis` has the rest. |
| Two timer threads, `wire.Timers` and `peer.Deadlines` | The first gives each task a thread, and is private to the client's library. The second fails futures in place, for every message. |
| The gap of 160 ms between entries stands in `ShardLane` and in `Pace`, and the wire layer sets two priorities without `Urgency`. | The client cannot import the server, and only speed depends on their agreeing. |
| `SipLanes` repeats the round of `SipHash`. | It is laid out for vector instructions. A test compares the two. |
| `Capacity` learns of the counters' memory through a setter. | The counters need the ledgers' feed, so they are built second. |
| The counters' benchmarks `LoneCounter` and `MirrorNode` each play a controller, as the tests' `StagedViews` does. | They share 15 lines. Benchmarks cannot import test code. |
| The fault checker and the fleet runs each have their own `Nodes`. | The checker must record every failure and its doubt; a fleet run only tries again. |
| `LocalCluster` ships, with a few methods that only tests and benchmarks call. | `up` and `demo` use the rest, and a second harness would drift from theirs. |
| `Tenure`, `PeerFeed` and `IngestEngine` each turn `nanoTime` into milliseconds, and several files mix bits with the same constant. | It is a line or two each. Some of the mixes fix stored bytes or a seed's events. |
| Failed futures are unwrapped in several ways: `RpcException.unwrap`, `Waiting`, `SealedBackups`, `Proposer`. | Each maps failures to its own layer's answer. `SealedBackups.await` has no time limit of its own, and relies on the RPC's. |
| `plan.EventSample` and `replay.Intake` each keep a count of the records read and refused. | It is a dozen lines. A third such reader should bring a shared one. |
| A day's 1,440 minutes are defined in `privacy`, `server` and the fault checker, and are a literal in `generator`. | `privacy` has no dependencies, and the checker should not share the server's arithmetic. |
| About 30 class names are used in more than one package. In the server they are `Listings` and `Reply`. | Each is clear in its package, but a search by name finds both. |
| Many names are figures of speech: `Stamina`, `Steward`, `Tenure`, `Inquest`, `Caretaker`, `Keeper`. | Each class's first line says its job, and the journal uses the names. A newcomer must still open the file. |
| `bin/node.options` limits the optimizing compiler by package and class name. | It was measured, and `NodeOptionsTest` fails if one of our patterns names no class. Nothing notices a new hot class outside them. |
| `--format` takes different values from command to command, and `--dir` is a node's folder for `node` and a cluster's elsewhere. | Each is explained in its command's help. |

Three findings that the first review left were mended later: tests share one polling loop and one finder of ports, and
`caps.points` [changes no other default](estimates.md#the-default).
