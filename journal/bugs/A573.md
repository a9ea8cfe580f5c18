# A573: a key played late in a burst can get a narrow interval far below its raw count

**Open.** **Found by** a model that tested the fix of [A81](A81.md). 4.0.0 has it too.

**How it showed.** 3,200 listeners each played about 190 times within one span, under fixed caps of 120 points and without noise. A key of the last minutes read 3 (-3 to 10) for 400, and the next 0 (0 to 0).

**Cause.** `Bursts` bounds a key's ratio of refused to counted events by a polynomial of its span's ratio. That suits uneven listeners, some of whom still have points at the span's end.
Listeners who are alike run out together, and then the ratio has no bound.

**Options,** neither of which was built:

- Give no upper end to a key of one span whose rise is large. That also withholds the span's steady keys, which look the same at the anchors. It misses a key of which nothing was counted, and one that was also played earlier.
- Give no upper end to any key of the group after such a span. That covers those, but it withholds sound estimates for the rest of the day, and its threshold needs measuring on fresh days.

**Test.** `EstimateErrorsTest.soDoesAKeyOfASpansLastMinutesWhereAllRanOutTogether` is marked `@KnownBug`. On its 12 seeded days of a million listeners, with the default noise, over 99% of the intervals that are shown miss.
