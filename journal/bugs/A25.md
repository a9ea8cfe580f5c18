# A25: unplayed keys bring a null estimate back

**Open.** No fix was tried.

**Found by** a model that tried to break the fix of A14 and A15, and had not written it.

**How it showed.** With 6,000 listeners of 1,000 events a day, epsilon 2 and `estimate.share = 0.3`, on a first day, a night track of 10,297 raw events was null at 11:59. Summed with 30 tracks that
nobody played, it was unflagged and over twice the raw count in 20 of 20 sums, such as 27,428 and 23,668. With 100 tracks it was 31,475. The intervals that the finder saw held. Four seeds were null
alone and shown in a sum, and two stayed null. An artist's, album's or label's look-up is such a sum.

**Cause.** `Scaling.of` weighs a key by its value's size, so pure noise adds weight, while the signed biases cancel. `Estimate.saturated` compares the bias with that weight, not with the sum's value.

**The reverse** showed too, and was not traced: an estimate of 8,275 for 8,942 raw events became null with 10 unplayed tracks.

**Test.** `EstimateErrorsTest.unplayedKeysDoNotBringBackAGuess`, which is expected to fail.
