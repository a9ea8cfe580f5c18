# A10: risers across midnight missed the top riser

**Found by** a model that checked the code against its libraries' documents and had not written it. It was first reproduced by the test below.

**How it showed.** A key that rose by 480,000 over an hour across midnight was in no list, behind 250 keys on each side that rose by 300,000. Lists of different lengths disagreed.

**Cause.** The candidates were each day's own 4 × `n` risers.

**Fix.** Every key that is listed on any of the days is read, 100,000 counts at a time, and the largest are kept. Rankings of groups go the same way, and so lose their limit on listed keys. Pruning by each day's list
was considered, but nothing bounds a key's rise on a day when it is not listed.

**Cost.** Such a request reads each day's whole release, where it read a few hundred rows. A model that tested the fix measured 40,000 listed keys on two cores of a busy machine: 1.0 s
for a day and 4.4 s for a week, both up from 0.1 s, and beside eight such requests a download got 429. Ranking on counts alone, and estimating only the winners, would win most of that back.

**Test.** `PeriodsTest.theTopRiserAcrossMidnightMayLeadOnNeitherDay`.
