# A405: a request that got 401 had counted all its events

**Found by** a model that tested the fix of [S225](S225.md), which caused it.

**How it showed.** An ingest token was revoked while a batch of 3,000 events was judged. The answer was 401 with no results, and all of them counted.

**Cause.** Access was checked before each chunk of any answer, so a refusal took the verdicts' place.

**Fix.** For events, the last check is at the body's end, before any is sent on.

**Cost.** None.

**Test.** `EndedAccessTest.eventsThatWereJudgedGetTheirVerdictsAfterTheRevocation`.
