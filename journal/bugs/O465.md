# O465: a page that started before the retention had an empty chart

**Found by** a model that tested the dashboard. 4.0.0 has it too.

**How it showed.** With three days' retention, an album of four days ago had its total, but no chart and no reason.

**Cause.** A series whose first day has expired gives 410, which the page took for no rows.

**Fix.** The page then asks again, from where the total's counts begin.

**Test.** `dashboard/test/own-rollups.test.js`.
