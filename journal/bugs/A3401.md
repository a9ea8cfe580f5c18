# A3401: an album whose fans play far more than others lies above its interval

**Found by** a model that tested 7.0.0's prices, in one run. Repeated with seeded days through the real caps.

**How it showed.** Under fixed caps of 120 points, 2,000 fans play 200 times, 90 of them on one album, among listeners of 30 events. A track's 15,041 plays read 11,165 (8,723 to 12,497).

**Cause.** The fans run out of points, and lose more than their region does. They are [noted](../refused-listeners.md) once each, over twelve tracks.

**Partly fixed.** Notes are now held against their group's, and an album's are added up ([A3542](A3542.md)). With 400 such fans at epsilon 20, nine of ten tracks lose their upper end, where all ten missed.

**Open.** With 2,000 fans at the default budget, or 100 without noise, most single tracks have too few notes, and still miss. More notes for each listener would cost more of the budget.

**Test.** `UnusualAudiencesTest.soDoesAnAlbumWhoseFansPlayFarMoreThanOthers` is expected to fail.
