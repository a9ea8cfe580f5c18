# A3404: the bound on refused repeats left out the sample's error

**Found by** a model that read the estimator after four misses on a day without noise.

**How it showed.** Among 2,000 listeners, ten play one artist eight times under `per_key = 4`. Without noise, 49 of 100 seeded days' intervals missed.

**Cause.** No key may have lost more repeats than its whole group. `RepeatReader` took that bound from the tallies and their noise, but they are also a sample of one refusal in 16 or more.

**Fix.** Under version 7 of the estimator, the bound has the sample's variance too. Nine of the 100 miss, and one with 30 such fans. At the default budget the noise is far larger, so intervals hardly change.

**Test.** `UnusualAudiencesTest.anArtistWhoHasAllOfAFewRefusalsMostlyStaysInHerInterval`.
