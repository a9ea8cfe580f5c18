# D11: the banner and the caps' card described something else

**Found by** a model that tested the dashboard and had not written it.

**How it showed.** On a past day the banner said that the counts of the latest release stand. Under a rollup the card gave the main key's caps.

**Cause.** Both read the cluster's values in place of those on show.

**Fix.** The banner names the last release seen and, with its date, the one on show. The card takes the view's caps.

**Cost.** None.

**Tests.** `dashboard/test/questions.test.js`. The browser tests failed before the fix.
