# L20: `abandon-day` erased published days early

**Found by** a model that tested releases and retention, and had not written them.

**How it showed.** With `retention.days = 1`, an order at 00:10 erased the evening that it had just closed, which no backup could hold yet. An order
before the day's plan left a schedule without days, and so a route without fields.

**Cause.** Closing a day also applied the retention, counted from the end of the abandoned day, which had not come.

**Fix.** Closing and expiring are apart. `Retention.expire` runs with the release that ends a day, or with the first after an abandoned one, and counts
from the open day. An abandonment erases nothing, which also suits a rolled-back controller, whose settings may be old.

**Cost.** Around an abandoned day, old days stay up to two days longer.

**Tests.** `RetentionTest`: `abandoningErasesNothingUntilCountingResumes` and `abandoningADayBeforeItsPlanLeavesADayThatNamesTheFields`.
