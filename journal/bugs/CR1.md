# CR1: first plays across midnight left out the earlier day's releases

**What happened.** A label had one album out at 21:00 and another at 00:10. Its `first_plays_since=release` over the last six hours gave 429 in place of 2,922, and its series showed the evening as unplayed.

**Cause.** `KeyCompletion` looked for a track's time only on the last day that was read. A track that was watched on an earlier day counted as unwatched, and sums leave those out.

**Fix.** It asks each day that is read, the latest first. If a day's catalogue is needed and is gone, the read is refused, as it is for one day.

**Test.** `ChangingCatalogueIT.aLabelsFirstPlaysAcrossMidnightIncludeTheEarlierDaysReleases`.
