# A review of the mended wrong answers and leaks

A model that had written none of the fixes checked them for release 2.0.0, as a user and against the proof. No human did.

## What it found

| Finding | How it showed | What was done |
|---|---|---|
| The budget could be under-reported | Days after the last backup, and days lost in a rollback, were charged at the last known settings with no sign of doubt. | They are listed as unrecorded, and the answer says that it is incomplete. A backup that has their plans clears them. |
| A restore could put the first epsilon back | Settings that 1.0.0 had changed carry no date. A successor's own backup has none either, was merged last, and won. | Changed settings outrank the first ones. |
| A title could become a CSV header | A refused row was split at every separator, quotes or not. One well-formed cell swapped `user` and `track` for all later rows, or stopped the file. In `replay`, that is one listener changing the others' counts. | A header is judged by whole cells, never inside a quoted one, and never in a row that has a time. |
| Heavy listeners' estimates were still misleading in a small audience | 2,000 listeners of 2,016 plays each, at the defaults: keys of 24,000 had an estimate of 1,200, an interval up to 7,900, 1% refused and no flag. The fix had been tested on ten million listeners. | The estimate is flagged when the first tiers alone show it to be 1.5 times too low. |
| Two rollups could undo each other's charge | All rollups shared one map of 32-bit fingerprints, and every state was written back. If two keys of one event collided, an unchanged state could replace a raised one. The chance was about 3e-8 a listener and day with two rollups, which is above delta. Found by reading. | The rewritten tables give each rollup its own, and write only what counted. |
| Step 3 of the proof was out of date | It allowed 32 tallied events, where the tiers take 64. The bound held: 992 ≤ 32². | Rewritten, and checked against `TallyRule`. |

## Choices

For the lost days, an upper bound would charge each at epsilon 20 and delta 0.1, the most that a cluster accepts. That is true and
useless, and it would stay in every later total. Naming the days lets an operator who knows the settings finish the sum.

For the estimate, raising the ratio to its lower confidence bound would also have moved values where they are tuned to be steady. A
flag moves none. Of 90 simulated readings (1,000 to a million listeners, three activities, three minutes), 16 had an interval below the raw count
and no flag. The flag left seven, all with 2,016 plays a listener and at most 15,000 listeners. The interval's
[upper end](estimate-intervals.md#what-the-upper-end-cannot-rule-out) now allows for such listening.

## What held

| Check | Result |
|---|---|
| An upgrade at 02:00 of three nodes of 1.0.0, with a rollup, noise and 500,000 events in the open minute | 4,128 values read the same, 529 of them estimates. The rest of the day, run under both releases from one state, gave the same verdict totals and 5,859 equal values. |
| Timing 1,000 pairs of risers around a listener's 120 plays, with fixed caps | The later minute was faster in 0.504 ± 0.041 of them. |
| The rollup, the replays, the copied folder, the removed node, the newer log, the misread files, periods across an abandoned day | As intended, on running clusters. |
| Six fixes taken out again: rollups' caps, the rankings' seeks, the witness's identity, the operator's order, freeing pages, the feed's disk thread | Each failed its tests. |
| The proof's sums for rollups, tiers and activity | No error. Activity moves the next day's caps only from eight standard deviations on, so a stray event in `replay` teaches nothing. |

Kafka, the systemd unit and `.ci/run` were not run.

## The two tests whose limits had been loosened

| Test | Verdict |
|---|---|
| `DispatcherTest` | Both first limits are back, at the first workload. The limit of 3 requests a second that came with the longer round is the first 5 again. One older change stays: an idle client's wait went from exactly 21 ms to 20 to 26, when the simulation began to step as the engine does. |
| `EstimateStabilityTest` | Stricter in every case than its first committed version, which was already widened. Five cases meet the limit before that, no more swing than the count. The others have 1.04, 1.08 and 1.10 times the count's worst swing. Scaling explains the last two (0.95 and 0.98 of a scaled count). The first has nothing capped, so it is the ratio's own noise, and its 5% is a real allowance. |
