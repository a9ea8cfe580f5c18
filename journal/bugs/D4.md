# D4: a past day kept the sums of a replaced catalogue

**Found by** a model that tested the dashboard and had not written it.

**How it showed.** The page showed the old artists, while its download had the new.

**Cause.** The page was drawn again only for another minute or address, and a past day has neither.

**Fix.** What is shown answers one `Question`: address, minute and catalogue. The catalogue is checked at each poll.

**Cost.** One more small request a second for each open page.

**Tests.** `dashboard/test/questions.test.js`. The browser tests failed before the fix.
