# A2100: an hour's file that was sent in the evening marked nothing

**Found by** a model tester of 6.0.0.

**How it showed.** One source of four missed an hour, and sent it at 21:00. The hour read 12,000 of 16,000, with `moved: true`.

**Cause.** That of [A2700](A2700.md).

**Fix.** The same.

**Cost.** The same.

**Tests.** `BacklogShareTest`, `DelayedPeriodsTest`.
