# D9: the chosen track was dropped

**Found by** a model that tested the dashboard and had not written it.

**How it showed.** From Worldwide to By region the chart went to the first row, while the address kept the track.

**Cause.** A key that the address named only in part counted as none.

**Fix.** The missing fields come from the filters, and then from the track's largest listed row. If it has none, the page says so.

**Cost.** One more request in that case.

**Tests.** `dashboard/test/questions.test.js`. The browser tests failed before the fix.
