# A42: a sum of small night keys is shown at nearly three times its raw count

**Open. Found by** a model that tried to break the fix of [A25](A25.md), and had not written it.

**How it showed.** A node had 60,000 listeners of 400 events, and 100 tracks with 300 plays each before 03:00. At the day's end 98 of them were null, but their sum was 81,358 (37,697 to 149,165) for 29,720.
It lay below its interval in 13 of 22 hourly readings, and in 14 before that fix. Sums of tracks that were played all day held, or were null.

**Cause,** from reading the code. Each key is too small for its timing to be clear of the noise, so `Rhythm` gives it the whole day's refused share, and allows only in part that it lost nothing.
`Estimate.plus` adds up those parts. The timing of the sum, which is clear, is never read.

**Test.** `EstimateErrorsTest.aSumOfSmallNightKeysIsCloseOrFlagged` is expected to fail.
