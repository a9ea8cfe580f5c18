# One queue for all tests

## The problem

CI took 33 minutes on 32 cores. Maven tests a module only after those that it depends on, in five JVMs, so the server's, the commands' and the benchmarks' tests ran in series,
and each module ended with one long class beside idle cores. The browser tests came after all of them.

## Options

| Option | Judgement |
|---|---|
| More forks | Leaves the chain of modules, and each one's tail. Not tried. |
| One Maven module that scans all test jars | One working directory, classpath and JUnit configuration for all, where the modules need different ones. It cannot divide a class. Not tried. |
| JUnit's console launcher under `xargs` | Selects methods only by name, so the division would have to be kept by hand. Not tried. |
| A small runner on JUnit's launcher | Chosen: `hushcount.fixtures.queue`. |

An end-to-end class is given three cores and any other two, since many tests wait for real time-outs and a starved one may fail.

A whole run took 937 s on 32 cores, with other work beside a part of it.

## What went wrong

- Jobs were first ordered by the time of a part. A class that cannot be divided then started late, and ran alone at the end. They are ordered by the whole class's time now.
- Classes that share an instance were kept whole at first. The longest of them, `ConnectorIT`, shares only a broker, and took 950 s of a run of 1,352 s on a busy machine.
- A parameterized method is not divided. The simulation's classes are one such method each, and take 5 to 8 minutes on a busy machine.
- Maven keeps classes that `bin/build` compiled without Error Prone, so `bin/test` after `bin/build` did not check them. It now makes Maven compile again.
- Unit tests and whole nodes now run together, and a unit test could have taken the port of a node that was down. Their ranges are apart.

## What the busier runs found

| Failure | Cause | Fix |
|---|---|---|
| Seed 102 of the simulation did not settle | A node whose disk had been freed was passed over for ten minutes | [H71](bugs/H71.md) |
| `WithholdingIT` got 503 from the surviving node | A node that could not join the controller logged its reason once a minute, also when it had changed. The test waited that minute for the new reason, and the survivor's tokens lapsed meanwhile. | A changed reason is logged within 3 s (`StuckWarnings`). The test is unchanged. |
| Another seed did not settle | The scenario had destroyed all three copies of a shard | [The scenario was narrowed](changed-tests.md) |
| `LeaderlessErasureIT` found listeners on a disk | A race in labelling a snapshot | [N21](bugs/N21.md) |
| `LastingFaultTest` got no acknowledgement | A failing replica won every election | [H93](bugs/H93.md) |

## Times for 4.0.0

Tests that wait for no real clock now reserve one core. By the classes' times, plain `bin/test` then reserves 6,700 core-seconds, from 7,700. That is 7 minutes on 16 cores before the build, so the aim of 6 is missed. It was not timed there.

| Run | Result |
|---|---|
| `bin/test` on 2 cores that other work shared (496ae996) | 3,307 tests passed in 113 minutes, with 109 minutes of processor time |
| `.ci/run` on 22 cores, of which other work left it 5 to 12 (c162256d) | 3,765 tests passed in 45 minutes |
| `.ci/run` sized for 32 cores, of which it got 3 or 4 (496ae996) | Ended after 37 minutes. Its failures were time-outs, and the fault checker found only `RECOVERY` broken. |

## For 6.0.0

Runs had often failed by chance, and took 23 minutes and 26,000 CPU-seconds on 32 idle cores.

| Change | Why | Its own gain |
|---|---|---|
| Namespaces for each job (`fixtures/run-job`) | A job that made a mount namespace kept other jobs' loop disks alive, and jobs shared ports and one lock. | Not timed. It removes two causes of chance failures. |
| Reserving the cores that a job used | Three cores for every cluster filled 21.6 minutes by themselves. | See the runs below. |
| The linters as one job, in a build folder of their own | The checked build took 145 s before any test began. | The build before the tests is unchecked. |
| The nodes' cache in tests, and in `up`, `demo` and `replay` | Starting JVMs is most of a drill's work. | One run each, on a busy machine: `ExactCountsIT` 143 to 115 CPU-seconds, one browser file 69 to 60, `FixedSecretsIT` 24 to 24. Training takes 70. |
| A deadline for each test | A hang cost 40 minutes and left no trace. | |

The simulation's classes are not divided by seed: "a tenth of the seeds split" would then be judged on a part of them, and at 7 minutes they are not what ends a run.

| Whole run on 32 cores | Seconds | Jobs' CPU-seconds | Tests |
|---|---|---|---|
| 27574f6a, with guessed costs | 1,293 | 23,800 | 4,607 passed, and 4 failed for three real causes. One unlisted class ran alone for the last three minutes. |
| 49dfe18c, with recorded costs | 1,263 | 28,200 | 4,630 passed |

**The aim of ten minutes is missed by half.** The cores were about 70% busy, so even perfect packing would take 15 minutes. The work itself has to shrink: the planted bugs take 1,500 CPU-seconds, the fault
checker 2,500, the simulation's seeds 1,800 and `WithholdingIT` 1,400. Packing tighter was not tried, since the tests run real elections. A later run (3416896a) passed 4,732 tests in 1,130 s and 26,200 CPU-seconds.

The watchdog ended a test that hung on purpose, with the threads of both its JVMs, and left no process. Plain `bin/test` has not run on two cores or without root.

## Working with the queue

The queue starts the longest jobs first, divides a long class by its methods, and keeps as many cores free for a job as it used before.
`.ci/seconds.txt` and `.ci/seconds-long.txt` hold each class's seconds and processor seconds. Each run leaves its logs, and a new such file to
copy there, in `target/test-logs`.

As root, each job has its own mounts, network, processes and `/tmp`. A test that runs for 15 minutes, or four times its class's usual time
if that is longer, fails with the threads of all its JVMs in its log.
