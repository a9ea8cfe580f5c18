# N511: one listener could double the counts in a private table

**Found by** a model that tested the fix of [N221](N221.md), and had not written it.

**How it showed.** With an input at the edge of `--sample`, one more listener took the last row from 150,000 to 300,000.

**Cause.** `plan` halved its sample by an exact count. The proof had only named that as a condition.

**Fix.** It writes no table from an input that `--sample` or `--listeners` would cut, or in which one listener could make another day the chosen one.

**Cost.** The operator must sample a large file herself.

**Tests.** `AskTest.noTableIsWrittenFromASampleThatExactCountsHaveCut`.
