# D6: two figures for "Day before", and a rise over part of a day

**Found by** a model that tested the dashboard and had not written it.

**How it showed.** The tile gave the estimate and the chart the count. A saturated or partial day was not flagged, and the latter gave a large rise.

**Cause.** Tile and chart each chose their own figure, and neither asked how much of that day was published.

**Fix.** `comparison.js` chooses and words the figure for both. A saturated or partial one is flagged, not drawn and not compared. The older browser test expected a rise over a day of three minutes; its cluster now starts at midnight.

**Cost.** A cluster's second day has no arrows unless its first was whole.

**Tests.** `dashboard/test/parts.test.js`. The browser tests failed before the fix.
