# G21: the dashboard hid or misplaced what it had to say

| How it showed | Fix |
|---|---|
| After midnight, yesterday's hit got "check its spelling". | The page says that the day started again, and look-ups also match the day before's listed keys. |
| At 1280 × 800, a look-up's heading, warning and axis were off the screen. | The chart's height follows the window, not the ranking, and its card stays in view. |
| Old notes stayed. | A note belongs to one address. |
| "Cannot be told from zero" was cut off, and a legend widened a phone's page. | Both wrap. |
| Downloads lacked the changes against the day before. | They are a download of their own. |

**Tests.** `dashboard/test/answers.test.js`.
