# A43: keys of a small region of heavier listeners lie above their intervals

**Open. Found by** a model that tried to break the fix of [A29](A29.md), and had not written it.

**How it showed.** On a node, 6,000 of 120,000 listeners were in one region and played 200 events each, ten times as many as the others. A hit with 4% of their events was 23,455 (21,071 to 36,563) for 49,802.
In two runs it lay above its interval in 12 of 22 hourly readings, and its change over 12 hours in 23 of 24, once at under a quarter of the raw figure. An ordinary key of the region did in 7 and 5 of 22.
It was much the same before that fix. When the region listened like the rest, no reading missed.

**Cause,** from reading the code. A small region's refused share is drawn towards everyone's, and only everyone's tallies can raise its upper end (`Estimator.unmeasuredRatio`).
And `Estimator.keyCapLosses` takes its listeners to play as much as everyone, so it assumes several times too many, and the hit seems far from the cap on one key.

**Test.** `EstimateErrorsTest.aHitOfASmallRegionOfHeavierListenersStaysInItsInterval` is expected to fail. Its twin with a region like the rest passes.
