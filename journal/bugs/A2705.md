# A2705: `incomplete` claimed a false lower bound

**Found by** a model tester of 6.0.0.

**How it showed.** An hour with 600 plays took in a backlog, and an incident reached into it. It read "3,500 or more, incomplete", with no word of the delay.

**Cause.** `incomplete` went before `delayed`, and its note said that the truth is higher.

**Fix.** A figure with both marks is `delayed and incomplete`, and has no bound. The note on `incomplete` gives no direction, since it also stands under movements.

**Cost.** Programs that read `quality` meet one more word.

**Tests.** `FigureCasesTest`, `figure-cases.test.js`.
