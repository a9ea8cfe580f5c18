# A24: many bots inflate every other key's estimate

**Found by** the model that worked on [A14](A14.md), in simulated days.

**How it showed.** Where one listener in 40 looped a key 30,000 times, the other keys' estimates were nine times too high, unflagged and outside their intervals.

**Cause.** The tallies cannot say which keys the refused events were on, and the estimator spread them over all.

**Fix, in part.** The lower end allows that the events of tiers which few listeners reach lie on other keys. Under self-set caps it allows the same for all refusals that the activity levels do not explain by a want of points,
since `per_key` strikes only the keys that are repeated. Where either is half of all events, every key is null ([A40](A40.md)). With 1% to 5% of the listeners looping 300 to 5,000 times, at most 2 of 2,376 totals
missed their intervals on each of five kinds of day, where 1,500 to 2,400 had. Values that are shown are still too high, by up to twice.

**Cost.** Lower ends are further down: with [A29](A29.md), an ordinary day's intervals reach up to 3 points further. A look-up reads 16 activity levels, not 6.

**Where activity does not show them.** Fixed caps count no activity, and a rollup's refusals are not in it. There the lower end allows for all that a tenth of the listeners could have put into every tier.
A region's lower ends allow for as much, up to what it has lost beyond everyone. With 1% to 2.5% bots under fixed caps, no reading missed on twelve draws, where 72% to 90% had. Rollups take the same code, and have no test of their own.
The intervals of fixed caps are wider by up to 0.2 of the count where most is refused, and by 0.02 on an ordinary day.

**The values.** They stayed too high, on the argument that the tallies cannot tell bots from everyone's repeats. A model that had not written it found that it covers only loops that stay within the first tier, of about 380 refusals.
Beyond that, few listeners reach the tier, and the activity shows that they did not lack points. [Version 4](../span-estimator.md) leaves those refusals out of the values, and keeps them in the upper end.

**Left, as a stated limit.** Shorter loops still raise the other keys' values, within their intervals: nothing published tells them from honest listeners who loop the charts. So do all loops under fixed caps and in rollups, which count no activity.

**Failed attempts.** Granting the points all that pacing could have refused left 40% of the readings just outside, and changed nothing on generated days, whose repeats cost more points.
Making keys null once a fifth of all events lies on keys that cannot be named, not a half, hid the values that were 1.5 times too high. But it hid 57% of the right ones on a day without bots, where each listener plays a favourite eight times.
The tallies cannot tell the two days apart ([A44](A44.md)).

**Test.** `EstimateErrorsTest.someBotsLeaveTheOtherKeysInTheirIntervals`, and `someBotsLeaveTheOtherKeysInTheirIntervalsWhereActivityDoesNotShowThem`, which fails without the second part.
`someBotsLeaveTheOtherKeysEstimatesWithinAQuarter` fails under version 3.
