# G12: hourly bars mixed estimates and capped counts

**How it showed.** An hour without an estimate was drawn from its count, so a fall of 29% looked like one of 41%. Whiskers on empty hours looked like spikes.

**Fix.** A chart has one quantity, the day before included. It is the estimate, with hatching where an hour has none, unless most hours have none: then all bars are counts.
An hour that cannot be told from zero has no whisker. The day before is a level over each bar, since a line drew values through hours that had none.

**Tests.** The two tests in `dashboard/test/answers.test.js` that read the chart's pixels.
