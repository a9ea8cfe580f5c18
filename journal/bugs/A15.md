# A15: a night key too high, fading hours, and steps without events

**Found by** models that reviewed the estimator and had not written it.

**How it showed.** On a heavy day, a key of the first three hours was estimated at 4.3 times its raw count by midnight, and a steady key's late hours at a third. A large key's estimate stepped by 13,000 while nobody played it.

**Cause.** A key's hours are known only by halves, and a late hour's share is lost in the tallies' noise, but a value was shown all the same. The steps came from three figures that changed at once: the
extended rise at an anchor, the minute between the halves, and a present ratio that noise had pushed past its limit.

**Fix,** in version 3 of the estimator.

- An estimate that may be twice too high, or three times too low, is flagged and null. The night key and the fading hours are flagged, not mended.
- The rise and the halves glide from one anchor to the next, and a present ratio must differ by 3% to count. Over eight draws, the largest step of an idle key of 900,000 events went from 14,579 to under 900.
- Two twins: a change over many hours ignored when the key was played, and missed its interval in up to 96% of a night key's readings. And the lower end took bias and noise as independent, so it missed up to 60% for a key that had lost nothing.

**Left.** An idle key's estimate still drifts within its interval as the halves move: by 6% over twelve hours where 40% is refused, and by up to 0.6% in a minute on a heavy first day.

**Cost.** A total reads one more of the key's values, and the tallies at eight minutes in place of five. On a heavy day, many hours and some totals are null: [results](../results-of-4.0.0.md#intervals-of-estimates).

**Test.** `EstimateErrorsTest`.
