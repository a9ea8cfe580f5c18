# T3: tests of estimates had margins that were widened to pass

**Found by** a model that read the tests' history and had not written them.

**Fixed, but for one limit.** `AdviceTest`, `CommandsIT` and the spike have their margins back. `EstimateErrorsTest` takes its limits from the readings that are shown, which found part of [A29](A29.md).
`HeavyDayTest` holds a heavy day to 20% again. `EstimatorTest` runs its guards under version 3 too. [changed-tests.md](../changed-tests.md) has the details.

**Left.** Three large keys' worst swing is 4 to 9% above their count's, and the first limit was the count's own. An estimate that follows a large key each minute scales its noise too.
`EstimateStabilityTest.aLargeKeysEstimateSwingsLessThanItsUnscaledCount` has that limit, and is expected to fail.

**Failed attempts.** The three worst swings are 1.04, 1.07 and 1.09 times the count's. Trusting the present value a third as much gave 1.05, 1.05 and 1.12. Holding a region's pace closer to everyone's, with a spread of 0.2 or 0.1 for 0.4,
brought the first two to 0.98 or 0.86, but left the third at 1.09. These simulated regions all have everyone's pace, so that would cost real ones.

Under [version 4](../span-estimator.md), the worst of the three swings is 1.10 times the count's and the other two are below it. `RegionByRegionTest.itErrsByNoMoreThanTwoFifths` passes under it.

In 7.0.0 there was no time for another attempt.
