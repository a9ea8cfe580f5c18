# A3404: the bound on refused repeats left out the sample's error

**Found by** a model that read the estimator after four misses on a day without noise.

**How it showed.** Among 2,000 listeners, ten play one artist eight times under `per_key = 4`. Without noise, 49 of 100 seeded days' intervals missed.

**Cause.** No key may have lost more repeats than its whole group. `RepeatReader` took that bound from the tallies and their noise, but they are also a sample of one refusal in 16 or more.

**Open. A fix was taken back** (8ade6e1e3). It gave the bound the sample's variance too, and nine of the 100 missed. But with caps far larger than anyone needs, `DelayedFeedIT`'s movements were then withheld, though nothing had been refused. At the default budget the noise is far larger than this error.

**Test.** The expected failure is `UnusualAudiencesTest.anArtistWhoHasAllOfAFewRefusalsMostlyStaysInHerInterval`.
