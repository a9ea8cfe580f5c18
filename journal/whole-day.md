# A whole day, and runs on many machines

[The manual](../bench/README.md#runs-on-many-machines) has the commands. All timings here are from one shared 32-core machine whose load
average was 60 to 200, so CPU-seconds and sizes can be trusted more than wall times.

## Checking counts when machines share nothing

Rented machines can hand back about 60 KB each, and cost money until they are given back. The tally of `generate` has a row
for each sampled key and minute, which is megabytes for a day, and its check needs the live cluster.

| Option | Why not, or why |
|---|---|
| Gather the tallies on one machine before the cluster goes | It needs a channel between producers, and keeps a thousand machines waiting. |
| Regenerate the load at home, and expect every event to count | It cannot know what the caps refused, nor the minute that a late event counted in. |
| Sample one key in 8,192, as the tally does | Nearly all such keys are smaller than their noise, so the bytes buy no check. |
| **A fixed list of keys, as arrays of numbers** | Chosen. No key is named in a file, since every machine derives the list. |

The list comes from 400,000 draws of the load itself: the 5,000 most frequent keys and 5,000 of the rest. Files took 31 to
54 KB. Under real noise the check would have found an even loss of 0.02% in a fleet run of 28 million events, and of 0.13%
in a day of 94 million. Listeners and keys are counted by HyperLogLog. For keys it gave 16.19 million where the counters held
16.23 million shortly before midnight.

The first observer watched until 45 s after the load, and so kept the cluster for one more release. That was needless: a
verdict names its minute, so any release can be checked once every event has a verdict.

## A third of the events on one key, all counted

Five minutes at 1.5 million a second and five at 4.5 are 1.8 billion events, or 45 for each of 40 million listeners. A
third on one key is 15 each, and the default caps count 4. No load can avoid that: default caps would need 150 million
listeners. The least caps are `per_key = 15` and 15² + 30 = 255 points, and only if all listeners are alike. The `counted`
shape gives random session lengths and picks hot events at random, so its heaviest listeners would set caps several times
higher. More noise raises the floor, which leaves the counters fewer keys to test and flatters the result. Hence the `even`
shape, whose bound is exact. One spare repeat covers the ledger's 32-bit key fingerprints, of which about ten pairs in such
a run should collide.

A producer took 0.16 of a core at 225,000 events a second, the client included and without TLS, so the generator needed no
tuning.

## The day's shape

The `realistic` day has 2 billion events before the caps, which refuse a quarter, and one listener in 12 gets no session.
With 44 million listeners of 62 events, a full pass over the generator gave 2.73 billion events, 41.1 million active
listeners and about 397 million keys before caps. Scaled-down runs then counted 2.007 billion, scaled up, which was too
close, so the day has 64 events a listener. Those runs gave 2.02 and 2.04 billion, and 345 to 356 million keys.

Scaling only the listeners was a mistake: keys grow more slowly than events, so a hundredth of the day had about a thirtieth
of its keys. The catalogue now shrinks too.

## Keeping producers and the clock together

Producers follow the cluster's clock, and the conductor learns how far they are from the cluster's totals of verdicts. A
destroyed node takes its totals with it. The first conductor forgave only as much as it was waiting for, and so waited 10 s
again in every later minute. It now forgives all that is missing once the totals stand still.

## What a node of the full day holds

One node with one processor's settings and a 1 GiB heap, at scale 0.047: 94 million counted events, 1.95 million listeners
and 16 million keys, as each of 64 servers would have. It had two ledger shards and 128 counter shards, where they have six
of each, and no peers to feed.

| | First listener table | Second |
|---|---|---|
| Listeners at midnight | 1,612 MB | 1,439 MB |
| Counters | 511 MB | 512 MB |
| All anonymous memory | 3.3 GB at the peak, with both days | 2.5 GB before midnight |
| Disk, at the peak | 4.0 GB | 3.5 GB |
| A minute of the test clock | 0.13 s | 0.08 s |

The disk was expected to be the limit, from the rule of 75 bytes an event, but the peak was 42. Memory is tighter. Midnight
caused no stall: the worst lag in the next hour was 0.4 s. The archive took 0.5 GB, and by 01:10 the listeners' memory had
fallen to the new day's 127 MB.

## Losing a node

Four such nodes ran a day at scale 0.03, at 0.1 s a minute, and one was killed and wiped at noon. It was declared gone after
60 s, and its 6 ledger and 96 counter copies were rebuilt 17 s later, under load. The worst lag of the run was 1.4 s, every
check passed, and a survivor with 65 million events peaked at 2.3 GB of anonymous memory and 2.9 GB of disk. Among 64
servers, six take a seventh ledger copy each. By extrapolation those need about 3.3 GB of memory and 5 GB of disk, which
leaves a 4 GiB machine little page cache.

## Restarting with that state

The target is 30 s. These are CPU-seconds until the node served a chart from its own copies and had caught up.

| Log to replay | All | Compilers | Replay | Loading listeners | Loading counters | Main thread |
|---|---|---|---|---|---|---|
| 0.9 GB, first table, several cores, with a profiler | 55 | 14 | 17 | 9 | 6 | 2 |
| 1.1 GB, second table, one core, with a profiler | 49 | 16 | 13 | 2.5 | 6 | 2 |
| None, second table, one core (28 s on the clock) | 27 | 11 | 0 | 4.4 | 6 | 2 |

The guess was that loading the snapshot would dominate. It is the log, and the compiling that replay brings with it. The
log may reach 1.5 times the snapshot, which keeps snapshots cheap in a spike. A smaller factor would cost most when the CPU
is scarcest. So the limit now depends on time: once a snapshot is a second old for every 2 MiB of it, the log may only reach
the least size. At a real day's pace that always applies, and leaves a node with an 8 GiB disk about 200 MB to replay on
average. In a spike or on a fast test clock it changes little, and catching up misses the target.

Reads need not wait for any of this. One of three nodes with half that state, restarted under full load, served charts
after 13 s with its peers' help, and had caught up after 44 s. [Cutting the compilers' share](cold-start.md) later saved about 6 s.

## A tenth of Tidewell's day

Two runs on 24 one-core, 4 GiB servers, with 8,700 points. The second took 10.7 billion events in 56 minutes, with right counts and no fault. It counted 55%, and 0.4% turned late. Its worst server had 3.3 GB of memory and 19 GB of disk in use, and its second day got no known keys, since two counter shards could not be read. From outside, the median CPU was 100% whenever it was read.

| Build | What happened |
|---|---|
| 08d2bd7: three deciding copies | Nodes were full by 03:00 of the day, at 1.9 GB of listeners. The planner then started 63 moves at once on saturated machines, and the lag reached 92 s. It was stopped. |
| f9410eae: a storing copy, and a fifth less memory for a heavy listener | It finished, at 3.0 million events a second, or 127,000 for each server. |

- **A 4 GiB node holds less than planned.** Heap, buffers and the JVM take about 1.5 GB, so nodes were nearly full at 1.3 to 1.6 GB of listeners. Self-set caps and `plan` now count on three
  tenths of memory for the deciding copies. `plan` gives 30 nodes for this run, 37 GB of state and 41% capped, against 44% measured.
- **Healing fed the overload.** With no fault at all, leaders offered their lead 631 times, and groups left out a live member 27 times. A starved follower restarted to install a snapshot, so it looked
  silent, and the storing copy loaded: 16% of one node's profile. Both were [damped](storing-copies.md) afterwards, and the day has not run again.
- **The stalls of 100 s** came while copies moved off nearly full nodes. In the status at such times, shards had no leader though all their nodes were up. That was not traced further.
- **80% counted is out of these caps' reach.** `plan` puts the settled caps at 17,000 points, which still refuse 24%, and need 339 such nodes for the whole day.
- Applying took about 1.4 µs for an event and copy on these machines, a third of a node's profile.
- Three nodes failed five times in all to archive the day, with "Already closed", probably as the copy moved away. The run's wait for all archives ended, and every value read the same.

At ten times the size, memory breaks first, as here. Then come the cursors that each counter keeps for every ledger.

## The day on the ledger that judges once

The conductor used to end a minute every 0.8 s, which kept a cluster saturated, so a wait was mostly the client's queue. A minute now lasts as long as its events take at a set rate.
That also makes 03:00 and 23:00 comparable. The useful share comes from the keys of events drawn at random, since the checked sample's small keys stand for no known share of the events.

On one machine, six nodes took a ten-thousandth of the day with the three faults, and every check passed. The waits were 1.2 s for the destroyed node, 0.8 s for the zone and 4.1 s for the kill of all.
Only 29% of the events counted, since 180 tracks leave nothing but repeats. The zone's copies were all rebuilt after its first minute away, which full disks could not have held.

**The question for real machines, written before the run.** Does a server with one core, 4 GiB and 32 GiB of disk hold a two-hundredth of the day through those faults, and how long are the waits with that much state?
One machine cannot say: the nodes would share its page cache, and need more disk than it has. Nine servers are the fewest of which a zone can lose one and keep two. Six more run `bench/run recovery`, which asks the same of each kind of fault.

**The first run failed, with no fault** (d4eefeb4, scale 0.045, 900,000 events a second). Busy leaders offered their leads 79 times in 19 minutes, to whichever peer would take one. By 04:15 one node led six shards
and two led none, and events had waited 396 s. Early on, the nodes without a lead had 15 to 40% of their core idle. It was stopped there. A lead now moves only if that evens the leads out, or its heir has time to spare.

**The second run's files were lost,** with those of a run of `bench/run recovery`: the rented machines were left unattended, and were taken back before anything was fetched. Fetch every few minutes.
Both were started again, the day at a scale of 0.013, with the same question.

**The third run finished with right counts** (ae53e75b, nine servers, scale 0.013, 800,000 events a second). It had 1.39 billion events, and 21,510 values agreed with the acknowledgements. All 233,024 read the same again.
The node that led the controller and answered the conductor ran out of heap within four minutes, after offering its lead three times (H97). It left no dump, and nothing restarted it.

| | Measured | Aim |
|---|---|---|
| Longest wait: the first hour, with no fault; a destroyed node; a zone cut off; all killed | 59; 2.3; 17; 42 s | ; 5; 10; 30 |
| Counted, on only 23,000 tracks | 43% | 65% |
| Turned `late` | 337,162 | None |
| Useful share | 20.8% ± 0.6 | |

**The fourth run, of `bench/run recovery` on six servers, was overloaded.** It filled them at 1.18 million events a second and then held 709,000, which nodes that led 1.3 to 1.7 GB could no longer take. A probe waited 14 s with no fault,
and each step's backlog ran into the next. By the final report the waits were 105 s after a kill, 75 s after a kill in saturation, 68 s after a second fault, 109 s after a power cut, 97 s after a restart and 132 s in a drain.
The published values were right, but **81.5 million events had no verdict** when the run ended. Take the held rate from the end of the filling, when the state is large.

## A clock that waits for the producers

The third run's late events were the conductor's doing. A producer sends events up to 50 minutes old, so ten minutes of the test clock make one late, and those passed in 8 s. The conductor let the producers fall 30 minutes behind, and
took totals that stood still for 10 s for a lost node's, and forgave them. On a real clock, the run's longest wait of 59 s would have made no event late.

| Option | Why not, or why |
|---|---|
| Less slack, still from the cluster's totals of verdicts | A killed node loses its totals, and that looks like a stall. A stalled shard among hundreds hardly shows in a sum. |
| Stop the clock until every verdict has come | No stall could then make an event late, so the check would be empty. |
| **Each producer tells the conductor its oldest unanswered minute, and the clock waits for that for at most a real minute** | Chosen. In a stall the clock runs at a real one's pace. Producers no longer poll the cluster for the time, and no longer make old events younger. |

The conductor's answer also carries the rate, so a wrong guess at a cluster's speed can be mended while the run goes on.

## A tenth for two days, with rollups

**The question, written before the run.** Do the catalogue's rollups, the watch list and self-set caps of `examples/tidewell.toml` get through two days, a midnight with known keys, and the three faults, with right answers and a verdict for every event?
What do they cost in processor, memory and disk? Four million such listeners need about a terabyte of disk, which one machine does not have. The 21 billion events must pass in an hour, at 50 times their own pace.
That takes over 200 cores, so there are 108 servers of two cores: about as many as 4 GiB machines would have to be for this state.

**It passed** (3532d10c), and [Results](results-of-4.0.0.md#a-tenth-of-tidewells-day) has the figures.

- **The size was guessed wrong.** The guess was 35,000 events a second a core, and the cluster took 19,000 to 26,000. So the run took 79 minutes and 340 core-hours, and left neither time nor budget for the whole day.
- **The slowest machine set the pace.** The median server was 42% idle at saturation, while hosts took 15 to 45% from about five others, and not always the same. Offering 8 million a second gave no more than offering 4.7. Leaders offered their leads 1,173 times.
- **An event took 19 µs of the JVM's time:** 41% judging, of which a quarter read the rollups' histories, 11% checkpoints, 9% sockets, 12% counters and their feed, and 6% checking rows. It also cost 205 bytes of log, and 1.3 KB written to disks in all.
- **All 108 shards split within seconds of each other,** at 12:33, since hashing makes them pass the size limit together. Events waited up to 16 s.
- **After the power cut** the controller answered in 12 s and every shard had a leader in 20 s. Each node read about its whole 9 GB in its first 15 s. Then 16 leaders that were working off the backlog handed over their leads, and the longest waits that a producer logged were on such shards.
- **When the zone came back,** five copies failed because their own snapshot deleted the folder into which the leader's was being fetched. They started again by themselves, and the zone was up in 68 s. Nothing was rebuilt while it was away.
- No node ran out of its heap, which was 2 GiB here.

**Cheaper producers were not worth it.** One takes 2.2 µs an event: half in the generator's chain of random choices, with no part over a tenth of the whole, and most of the rest in the client. The 32 cores given to them were under half used, so fewer machines save more than tuning would.
Connecting before the first day was planned made a producer's first events `retry`, since the catalogue's rollups add a field. A trial on one machine showed that.

## One server's share of the whole day

**The question, written before the run.** The tenth ran too slowly to leave time for the whole day. What must be known to size that? Nine one-core, 4 GiB servers at a scale of 0.045 each carry what one of 200 would, at the defaults.
The first try at this failed, and the third had under a third of the state. Do their disks and memory hold it, at what rate, and with what waits after the three faults?

The first try (f281925e) took 810,000 events a second, and was stopped at 03:05 with right counts, because new listener tables had just replaced the ones that it measured. Look-ups of ids read 550 bytes for every event, more than all other reading together.

The second (c559cd51) reached 22:55 in 66 minutes; [Results](results-of-4.0.0.md#a-tenth-of-tidewells-day) has its figures. The zone was cut off at 10:00 and the power at 19:00, at about 800,000 events a second. No machine was destroyed, and midnight was not reached.

- **200 servers are the very least.** At the end a typical node held 9.3 GB of ids, 4 GB of log, 3.4 GB of images, 1.9 GB of counters and 1.7 GB of runs. `plan` asks for 15 such nodes where these were nine.
- **The nine shards had split into 72 by 11:00,** each with a log and runs of its own. Logs and runs were over half of a disk at 08:35.
- A node that came back with its zone lacked the room for two snapshots at first, and caught up by itself some minutes later.
- Warming followers took 13% of a saturated node's time in the second hour, although memory was full two hours later.

## The whole day

**The question, written before the run.** Does a cluster at the defaults get through the whole day, of 40 million listeners and about 100 billion events, and through its midnight and archive, with right answers and a verdict for every event?
How long do events wait when a machine is destroyed, a zone is cut off and all lose power, and does `plan` foresee the memory and disk? The day's state is over 4 TB, so no single machine and no small cluster can say.

**The size.** The aim is 200 one-core, 4 GiB servers, but at that share the disks were nearly full before midnight with no machine lost. The day must also pass in about 100 minutes, at 16 times its own pace, or 20 million events a second.
Among hundreds the slowest machine sets the pace, and 258 servers had failed at that rate. So there are 324 servers, which take 62,000 events a second each, and 70 producers on ten eight-core machines.

**That run was lost** (e3832a16, 326 core-hours). The machine that held the cluster was shut down half an hour after the first event, and nothing had been fetched or checked. These figures were read while it ran:

- The first events waited 190 s, while the catalogue spread.
- As built, the cluster saturated at 12 to 14 million events a second, or about 40,000 a server, where each of nine servers had taken 122,000. A wave of splits cost 20 s.
- It reached 19 million a second and 03:15 of the day, but only with two changes. A patched client skipped the cells' doors and sent to the leaders in rounds of 0.8 s. Slow machines were marked for maintenance, which also stops splits and moves.

**The second try, planned before the run.** The question is the same. There are 673 core-hours left, and the start, the faults, the archive and a reserve take about 145. That leaves 17.8 core-µs for each of 107 billion events, where the first try's best was 21.3.
So there are 246 servers, which is too few for cells, and at most ten eight-core machines of producers, each with one client. A server must then take 70,000 events a second. If two minutes show that it cannot, the day starts again at the largest scale that fits.
Below 256 nodes the controller's five also hold shards, and here they publish 15 times a real minute, so those five get a second core.

Three servers and one machine of producers first run for some minutes, to answer what a busy shared machine cannot: what does an event cost such a producer, and does the trained cache work on those processors?
A producer took 2.1 µs an event, and the cache worked.

**The second try** (e7e70792) began at the full scale.

- The catalogue's 270 MB were made, stored and copied to all nodes in under 90 s, the producers' start included.
- Without cells it saturated at 12 million events a second, with the median server 15% idle. A node asked for rows 400 times a second, against 17 Raft messages and 15 batches of events. A test minute of 5 s makes every link deliver that much more often.
- `cluster.cell_size = 15` was applied at 00:33, under load. The calls for rows fell to 100 a second, and the cluster took 17 million with the median server 30% idle.
- The producers needed only 1.5 µs an event, so four of their nine machines were a waste of a tenth of the budget. The run was stopped at 03:55 and went on 25 s later with five, for which `--resume` was written.
- The shards split twice, from 01:05 and from about 03:55. During the second wave and the moves after it, the cluster took 10 to 16 million.
- At 05:50 two servers had no idle time, the next busiest had 40%, and the median 63%. Those two gave up their leads, and one was 1.3 GB behind with its checkpoints by 07:10.
- At 09:44 it went on with three machines of producers, and the releases were allowed to fall 12 minutes behind, not 4.
- **At 09:53 the host took a server away, and events waited 470 s.** Ledger 278 was then left with one sound copy and one on the slowest machine. Its third copy became a voter 448 s after the group had left the lost one out.
