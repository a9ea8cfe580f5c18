# A43: keys of a small region of heavier listeners lie above their intervals

**Found by** a model that tried to break the fix of [A29](A29.md), and had not written it.

**How it showed.** On a node, 6,000 of 120,000 listeners were in one region and played 200 events each, ten times as many as the others. A hit with 4% of their events was 23,455 (21,071 to 36,563) for 49,802.
In two runs it lay above its interval in 12 of 22 hourly readings, and its change over 12 hours in 23 of 24, once at under a quarter of the raw figure. An ordinary key of the region did in 7 and 5 of 22.
It was much the same before that fix. When the region listened like the rest, no reading missed.

**Cause,** from reading the code. A small region's refused share is drawn towards everyone's, and only everyone's tallies can raise its upper end (`Estimator.unmeasuredRatio`).
And `Estimator.keyCapLosses` takes its listeners to play as much as everyone, so it assumes several times too many, and the hit seems far from the cap on one key.

**Fix, in part.** Once a region's tallies lie a standard deviation above everyone's ratio, by enough to move its estimates by a tenth, its upper ends allow for all that its own tallies leave open, and its listeners are taken to be fewer, and nearer their points.
On the node, the hit is now inside its interval in 6 readings and null in 16, and its change is null.

**Cost.** Noise alone can do that to a small region. With 1,000 listeners like the rest, its hit is null in 7% of the readings, where it was 4%.

**The rest.** The tallies of a region of a thousand or two listeners are lost in their noise, and it was argued that its hit then looks like one that many listeners play once. A model that had not written that found it true of the value, but not of the flag:
the hit's count is a large share of the few events that the region can have. [Version 4](../span-estimator.md) takes a region's listeners to be as few as its tallies leave open, so such a hit is null, and the region's other keys are not.
Their upper ends allow for up to 2.5 times the value. Beyond that, a region of a few hundred very heavy listeners is a [stated limit](../../docs/internals/accuracy.md#what-no-interval-covers): to cover it, every small region would have to be null.

**Failed attempts.** Without the tenth, those changes held better, but `RegionByRegionTest` found too many ordinary estimates null. Without the margin of a deviation, such a hit still missed in 13% of its readings, and four in ten hits of ordinary small regions were null.

A later attempt withheld nothing, and let each region's upper ends reach as far as its own tallies leave open, up to 40 times. On 20 simulated days, a large key of 300 listeners with 3,000 events each then missed in 8% of its readings, not 93%.
But a smaller one still missed in 14%, and in half at the day's end. And the interval of a large key in an ordinary region of 1,000 grew from 2.3 to 36 times its raw count, which every sum over regions would inherit. So it was taken out.

**Fixed in estimator 6, by withholding.** If a region's first two tiers of refusals, with nothing expected of them, cannot rule out eight times its estimates, its keys' upper ends reach to four times, and so they are null.
Unlike the attempt above, the reach is bounded and leaves the noise alone. So a sum inherits three times those regions' own small values, and is null only if they are two thirds of it.
The price is that keys of regions under a few thousand listeners show only their counts. Reading the usual, shrunken tiers at 1.96 or at 3 deviations failed: both left about 1% of the readings shown, and all of those missed.

**Tests.** `soIsAKeyOfAFewHundredVeryHeavyListeners`, `aRegionOfSomeThousandsIsShownAndATinyOneDoesNotSpoilASum` and `FifthEstimatorTest`. `EstimateErrorsTest.theKeysOfASmallRegionStayInTheirIntervalsHoweverMuchItPlays`, whose three heavier regions fail without the fix. `aHitOfATinyRegionOfHeavierListenersIsNullOrInItsInterval` and the test after it fail under version 3.
