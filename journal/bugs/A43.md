# A43: keys of a small region of heavier listeners lie above their intervals

**Found by** a model that tried to break the fix of [A29](A29.md), and had not written it.

**How it showed.** On a node, 6,000 of 120,000 listeners were in one region and played 200 events each, ten times as many as the others. A hit with 4% of their events was 23,455 (21,071 to 36,563) for 49,802.
In two runs it lay above its interval in 12 of 22 hourly readings, and its change over 12 hours in 23 of 24, once at under a quarter of the raw figure. An ordinary key of the region did in 7 and 5 of 22.
It was much the same before that fix. When the region listened like the rest, no reading missed.

**Cause,** from reading the code. A small region's refused share is drawn towards everyone's, and only everyone's tallies can raise its upper end (`Estimator.unmeasuredRatio`).
And `Estimator.keyCapLosses` takes its listeners to play as much as everyone, so it assumes several times too many, and the hit seems far from the cap on one key.

**First fix.** Once a region's tallies lie a standard deviation above everyone's ratio, by enough to move its estimates by a tenth, its upper ends allow for all that its own tallies leave open, and its listeners are taken to be fewer, and nearer their points.
On the node, the hit is now inside its interval in 6 readings and null in 16, and its change is null.

**Second fix.** The tallies of a region of a thousand or two listeners are lost in their noise, so a third of its hit's readings still missed. Such a region cannot be told from an ordinary small one.
So the burden of proof is reversed: a region's upper ends rest on everyone's tallies only while its own confirm the ratio. Its listeners are taken to be as few as its tallies leave open, and a hit's repeats come on top of that ratio.
On twelve fresh draws of nine heavier regions, no total missed. With 1,000 listeners or fewer nearly all are null.

**Cost.** Ordinary small regions lose their estimates too. With 120,000 events in the day all are null, with 400,000 a third to a half, and with 2.8 million one in 50.
On an albums day of a million listeners, 0.2% of the second day's listed totals are null, where none were, and 8.5% of its hours, where 5% were.

**Left.** With 3,000 to 6,000 heavier listeners, the hit's change since 06:40 is shown in 1% to 4% of the readings. Those are at about two fifths of the raw figure, and up to a quarter of them lie above the interval.

**Failed attempts.** Without the tenth, the first fix left too many ordinary estimates null for `RegionByRegionTest`. Taking listeners to be fewer, and nothing else, still left 12% to 27% of a tiny region's hit outside.
Confirming the ratio only to within a half, not a fifth, kept 3% more hours on the albums day, but a third of the hit's changes that were shown missed.

**Tests.** `EstimateErrorsTest.theKeysOfASmallRegionStayInTheirIntervalsHoweverMuchItPlays`, whose three heavier regions fail without the first fix, and `aHitOfATinyRegionOfHeavierListenersIsNullOrInItsInterval`, whose three fail without the second.
`theChangeOfAHitOfASmallRegionOfHeavierListenersStaysInItsInterval` is expected to fail.
