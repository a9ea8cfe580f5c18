# A25: unplayed keys bring a null estimate back

**Found by** a model that tried to break the fix of A14 and A15, and had not written it.

**How it showed.** With 6,000 listeners of 1,000 events a day, a night track of 10,297 raw events was null. Summed with 30 tracks that nobody played, it was unflagged and over twice the raw count in
20 of 20 sums. The reverse showed too: a sound estimate became null with 10 unplayed tracks. And a mover without figures gave no reason.

**Cause.** A sum's bias was compared with its keys' sizes added up, to which pure noise adds. The reverse: noise above zero was read as an early or late key, and noise below zero was not, so those biases piled up.

**Fix.** The bias is compared with the sum's value, and only if one of its parts is a guess. Values below zero are read as their mirror image, so noise's biases cancel.
Changes, series, rankings of groups and movers all add up through `Estimate.plus`, and the dashboard adds no estimates itself. Movers have a `saturated` column.

**Cost.** On a heavy day, a sum that is lost in its noise is null more often.

**Failed attempt.** Counting the noise of a key's timing against every sum made nine in ten sums of a large key and 500 unplayed ones null.

**Test.** `EstimateErrorsTest.unplayedKeysDoNotBringBackAGuess` and `unplayedKeysDoNotSpoilASoundEstimate`; `MoversTest`; `TerminalRowsTest`.
