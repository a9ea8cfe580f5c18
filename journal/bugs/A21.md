# A21: a series dropped the estimates of later days

**Found by** a model that tested the clients and reads, and had not written them.

**How it showed.** A series that began on a day with `estimate.share = 0` had no estimate in any row, though look-ups of the later days had.

**Cause.** Its columns were those of its first day.

**Fix.** It has the estimates' columns if any of its days has them. They are null on the other days.

**Test.** `ChangedKeysTest.aSeriesFromADayWithoutEstimatesHasThoseOfLaterDays`.
