# A462: a page gave plays as listeners, and listeners as events

**Found by** a model that tested the fixes of reads.

**How it showed.** 100 listeners played three times. A label's page said 300 listeners, and an artist's 100 events.

**Cause.** The page took the unit from the key that it expected to answer, but the node chooses between a rollup and its tracks.

**Fix.** Every row takes its unit from its answer's header. Each total and breakdown names its own, and a chart of listeners draws no events. If a daily rollup has no total of the days, the page opens with the tracks.

**Test.** `dashboard/test/units.test.js`.
