# A2320: a sum of `daily` and `latest` counted a day twice

**Found by** a model tester of 6.0.0.

**How it showed.** At midnight, 1,000 plays gave "at least 2,000".

**Cause.** The sum dropped only rows that were equal in every member.

**Fix.** It takes one row for each key and period, and prefers the one with marks.

**Cost.** None.

**Tests.** `WholeSumsTest.aDayThatTwoViewsHaveCountsOnce`. The script and its control pass.
