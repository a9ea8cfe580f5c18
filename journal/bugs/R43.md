# R43: a test clock's leap of a year took over twice as long as in 2.0.0

**Found by** a model that ran the bugs' scripts. That of [R2](R2.md) got no release within its 600 s, twice, and so checked nothing.

**Causes,** by a profile.
- Each report of a counter copy looked up each of its archived days in the schedule, by a walk through all days. That took over a third of the Java samples after three weeks, and grows with the square of the days. Real clusters with a long retention paid it in every heartbeat.
- Since [L25](L25.md) a release waits for a checkpoint of every shard and a second entry of the controller, and one covered at most 120 minutes.

**Fix.** A day is found by bisection. On a test clock, which `replay` uses too, a release covers up to 720 minutes. Each still takes both steps.
On the real clock it stays at 120, since every report has that many minutes while releases are long withheld, and a second for each missed day does not matter there.

**Seen.** Three nodes on four cores of a busy machine, once each:

| Build | CPU-seconds a day, after warming up | 361 days |
|---|---|---|
| 2.0.0 | 1.5 | stopped at day 173, after 112 s |
| Before | 4.4, by the fourth week | stopped at day 26, after 48 s |
| With bisection | 3.1 | 535 s |
| With both | 1.3 | 220 s |

The script of R2 then passed in 280 s.

**Tests.** `ScheduleTest`, `LeapReleaseTest` and `LongReplayIT`.
