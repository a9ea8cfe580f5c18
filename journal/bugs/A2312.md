# A2312: a sum in SQL hid the minutes that its days lack

**Found by** a model tester of 6.0.0.

**How it showed.** A week with an abandoned day read `good` and `estimated`.

**Cause.** Neither `parts` nor the sum had them.

**Fix.** Both have `missing_minutes`. Such a sum keeps the figures of `get`, is not `estimated`, and gives no ratio. The guide's alert passes over such hours.

**Cost.** A user's view that was made with `(week).*` shows the column only once it is made again.

**Tests.** `WholeSumsTest.aSumCountsEachDaysMissingMinutesOnce`, `GuideTest` and `SumsTest`. The script and its control pass.
