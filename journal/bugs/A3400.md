# A3400: a key that light and heavy listeners play alike lies below its interval

**Found by** a model that tested 6.0.0's answers, in one run. Repeated with seeded days through the real caps.

**How it showed.** Every listener plays one of ten tracks once, beside a mean of 90 other events. At the default budget, 40,061 plays read 47,825 (43,814 to 53,640). All ten intervals missed, with or without noise.

**Cause.** Heavy listeners lose most of what a region loses, and play few of this key's events. The interval allows a key's ratio to be about a third off its region's, and this one's is far lower.

**Open.** Nothing published shows how much a key's listeners play. Its [refused listeners](../refused-listeners.md) would be fewer, but by less than their noise.
A lower end that held would lie next to `count`, for every key. There was no time to build that and measure what it costs in movements that can no longer be told.

**Test.** `UnusualAudiencesTest.aTrackThatLightAndHeavyListenersPlayAlikeStaysInItsInterval` is expected to fail.
