# D3: the date field named another day than the numbers'

**Found by** a model that tested the dashboard and had not written it.

**How it showed.** After Back, the focused field kept the past day. A future day showed today's numbers.

**Cause.** The field was never set while it had the focus, and the minute to show was cut down to the latest.

**Fix.** The field follows the address, unless a date is being typed. A day that is still to come, or no date at all, gets a refusal and no numbers.

**Cost.** None.

**Tests.** `dashboard/test/questions.test.js`. The browser tests failed before the fix.
