# A44: every estimate is null where ordinary listeners repeat their favourites

**Found by** a model that tried to break the fix of [A40](A40.md), and had not written it. That fix brought it.

**How it showed.** On a node, 500,000 listeners each played three favourites of 300 tracks, 24 times in all on average. No bot played, and the caps refused 57%. Totals were null in 5 of 22 hourly readings, the last among them, for the largest track
and for the sum of 200, and so were half of the changes over 12 hours. Before the fix none was null, and the day's totals were within 1%: 121,607 for 122,213. With 12 plays each, none is null.

**Cause.** `KeyCapLosses.widen` saturates every key once over half of all events were refused for no want of points. It cannot tell a few bots on one key from everyone's repeats on all keys.

**No estimator can show these values from today's tallies.** Take that day, and a second one with the same counted events. In the second, nobody repeats past `per_key`, but for one listener in 27, who loops one favourite about 370 more times.
As many events are refused, all still within the tallies' first tier, and refused repeats ask for no points. So counts, tallies and activity have the same expected values and the same noise. But on the second day nearly every key's raw count is its count, under half of the first day's.
Whatever is right within 10% on one day is over twice off on the other, so null is the only true answer. This is an argument; the second day was not run.
A model that had not written it agreed, provided that the loopers share a few tracks, and noted that a finer tier of the tallies could tell the days apart. 

**Failed attempt.** Saturating only once four fifths of all events lie on keys that cannot be named changed nothing: 69% of the day's readings were shown either way. The lower end alone makes the rest null, and without it [A24](A24.md)'s intervals would miss again.

**Fix.** [Version 4](../span-estimator.md) adds a tier that counts the events which bring a listener's key to `per_key`. It fits into the norm that the other tiers left unused, so no noise grows.
Where such keys hold three fifths of all counted events, repeats are common, and withhold no total. The lower end still reaches down to the count, for a key that nobody repeats.

**Tests.** `EstimateErrorsTest.largeKeysAreShownWhereEveryoneRepeatsAFavourite`, which fails without the tier, and `theyAreNotWhereAFewLoopAsMuchWithinTheFirstTier`.
