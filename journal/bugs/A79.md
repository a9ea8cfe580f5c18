# A79: while fans repeated a new release, other keys' changes lay below their intervals

**Found by** a model that tested the fixes of [A75](A75.md) to [A77](A77.md), and had not written them. It showed before those too.

**How it showed.** At the defaults, 23 to 41 of 85 changes over three hours missed: 28,611 (from 24,511) for 22,749.

**Cause.** A change allowed that the refusals of `per_key` lie on other keys, but took their share of the whole day for their share of its period.

**Fix.** New days use [version 4 of the estimator](../span-estimator.md), which compares a period's own refusals with what the want of points explains in it, as far as the day has borne that out before. Days that version 3 published keep their figures.

**Test.** `EstimateErrorsTest.theChangeOfAnotherKeyStaysInItsIntervalWhileFansRepeatARelease`, which fails under version 3.
