# D7: answers outlived their token

**Found by** a model that tested the dashboard and had not written it.

**How it showed.** With another token or cluster in one tab, the page showed the numbers that it had.

**Cause.** Remembered answers, the latest minute and the drawn page did not depend on the token.

**Fix.** A page serves one token, and loads afresh for another.

**Cost.** Signing in reloads the page.

**Tests.** `dashboard/test/questions.test.js`. The browser tests failed before the fix.
