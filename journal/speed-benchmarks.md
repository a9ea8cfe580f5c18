# The speed benchmarks

All figures are single runs on a 32-core virtual machine that was overloaded by other work (load average 30 to 110).

## Checking counts that have noise

| Option | For | Against |
|---|---|---|
| A test clock kept in step with the wall clock, at epsilon 1e7 | Exact | The floor falls to almost nothing, so nearly every key is tested and listed, and minutes end by an HTTP call. The lag would be that of another system. |
| Read the day's secret from the nodes' disks | Exact, on the real run | Ties the benchmark to the controller's file format. |
| Statistics on the real run | The real system | Blind to a small loss. |
| **Statistics on the real run, then ten exact seconds on a test cluster** | Both | A small loss that needs minutes of load to happen can pass. |

The guess was that sums would show a loss of 0.1%. With the top 64 tracks in 16 regions it was 1.1% after 170 million
events, and 16% after 17 million. A sum of n keys of size c shows 6.8σ/(c√n), so a few large keys beat many small ones.
The sample is now the top 256 of both the world's and the local chart in the three largest regions.

## What counts as the generator's CPU

Timing the whole sending thread would hide the client's hashing and encoding, which run on it. So a batch is first spelt
into an array, and then given to the client, and the thread's CPU clock is read between the two. All else in the
process is charged to the client, the collector and the lag probes included.

## The mostly-capped case

A small population that uses up its caps would make the state tiny and the figure flattering. The case keeps the same
events and listeners and allows one event each, which refuses 87%. Its epsilon is lowered to keep the noise and the floor
near the defaults.

## Tuning Flink

Earlier trials had put heap state at 191,000 to 197,000 events per CPU-second and RocksDB at 47,000 to 49,000, and a
timer for every key at 7.5 to 11.9 s a minute for 13 million keys. So the job uses heap state, and timers only from the
floor up. With 400,000 events a second offered for one minute:

| Tasks per step | JVM | Events per CPU-second | Held the rate |
|---|---|---|---|
| 8 | Parallel collector | 200,800 and 205,900 | yes |
| 2 | Parallel, 4 collector threads | 219,900 | no |
| 2 | The same with huge pages | 243,500 | no |
| 2 | G1 with huge pages | 177,900 | no |
| 4 | Parallel with huge pages, under the profiler | 217,300 | no |
| 8, fed by Kafka | Parallel | 100,900 | yes |

In the profile, half of the samples are in Flink's state map, which waits for memory, and under 2% in the job's own
functions. The default is the parallel collector with huge pages, and a task per step for every two cores, so that it
holds the rate.

The Flink job's first start failed because Kafka's Jackson 2 and our Jackson 3 have jars of the same name, and the build
copies jars without their versions.

## The first comparison

Commit 4774a13, with 1.5 million events a second offered, before any tuning of hushcount. The load average was 40 to 95,
and up to 194 during the Kafka run.

| Case | Minutes | Events per CPU-second | Verdicts a second | Worst lag | Memory |
|---|---|---|---|---|---|
| hushcount | 2 | 145,000 | 898,000 | 2.8 s | 22 GB |
| Flink | 2 | 235,900 | 1,488,000 | 2.5 s | 30 GB |
| Flink fed by Kafka | 2 | 123,200 | 798,000 | 1.4 s | 26 GB |
| hushcount, mostly capped | 1 | 231,900 | 1,058,000 | 0.4 s | 9 GB |
| hushcount over HTTP | 1 | 96,630 | 671,000 | 2.1 s | 13 GB |

Only Flink alone came near the offered rate, so the other lags do not count. hushcount stayed at 0.8 to 1.0 million
events a second while its servers used 4 or 5 cores. These runs cannot tell whether the machine's other work or a limit
on what is in flight held it there.

Two earlier runs over HTTP at 300,000 a second had lags of 22.7 and 6.5 s, the second while it held its rate. The cause
was not found. The benchmark now shows the nodes' logs after any lag above 5 s.

The default cases took 583 s with the build, too near ten minutes, so each now runs for one minute.

## On two cores

`bench/run main` at the same commit, pinned to two cores that other work also used, held its 93,750 events a second at
58,270 per CPU-second, with lags of 3.2, 6.2 and 6.9 s, and right counts. It took 357 s. The servers' use fell from 1.7
cores to 1.0 in the third minute, probably as the compilers finished, so on few cores the figure includes much warming
up. In the exact check one node gave no verdicts for over 20 s; the load average was above 100 at the time.
