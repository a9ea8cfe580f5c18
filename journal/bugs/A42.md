# A42: a sum of small night keys is shown at nearly three times its raw count

**Found by** a model that tried to break the fix of [A25](A25.md), and had not written it.

**How it showed.** A node had 60,000 listeners of 400 events, and 100 tracks with 300 plays each before 03:00. At the day's end 98 of them were null, but their sum was 81,358 (37,697 to 149,165) for 29,720.
It lay below its interval in 13 of 22 hourly readings, and in 14 before that fix. Sums of tracks that were played all day held, or were null.

**Cause,** from reading the code. Each key is too small for its timing to be clear of the noise, so `Rhythm` gives it the whole day's refused share, and allows only in part that it lost nothing.
`Estimate.plus` adds up those parts. The timing of the sum, which is clear, is never read.

**Fix.** Each estimate carries a `TimingBias`, which is linear in the published values and so adds up over keys without losing anything to noise. The interval and the flag go by it where it says more than the keys do.
It has two twins in it: small evening keys, whose sum lay above its interval, and the pace since the anchor, at which small keys are carried although their sum shows that they have stopped or surged.

On the node the same sum is now inside its interval in 8 readings and null in 14.

**Cost.** On heavy days, sums of small keys are null more often: a sum of 100 steady ones in about half of the readings with 90,000 listeners of 400 events, where it was a third. A figure takes 16 bytes more while a large read holds it.

**Failed attempts.** Without a bound by the small keys' own sum, 500 unplayed keys made a large one null in nearly half of the readings. The rules were fitted on draws 0 to 11, but that bound and
the upper end's rule were chosen after the tests' draws had failed. On two further sets of twelve draws, the evening sum missed in 15% and 3% of its readings, and the night's in 3% and 4%.

**Tests.** `EstimateErrorsTest.aSumOfSmallNightKeysIsCloseOrFlagged` and `aSumOfSmallKeysOfThreeHoursStaysInItsInterval`. The first, and three cases of the second, fail without the fix.
