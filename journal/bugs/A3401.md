# A3401: an album whose fans play far more than others lies above its interval

**Found by** a model that tested 7.0.0's prices, in one run. Repeated with seeded days through the real caps.

**How it showed.** Under fixed caps of 120 points, 2,000 fans play 200 times, 90 of them on one album, among listeners of 30 events. A track's 15,041 plays read 11,165 (8,723 to 12,497).

**Cause.** The fans run out of points, and lose more than their region does. They are [noted](../refused-listeners.md) once each, over twelve tracks. That is fewer notes than the region's refusals could explain, if each of those had been drawn.

**Open.** A count of everyone's notes would show how few an ordinary key has, and so find this one in a large audience. It needs one more reserved key, and there was no time to build it. At the default budget it would take about 3,500 such fans.

**Test.** `UnusualAudiencesTest.soDoesAnAlbumWhoseFansPlayFarMoreThanOthers` is expected to fail.
