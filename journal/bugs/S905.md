# S905: `abandon-day` lifted the embargo up to a day early

**Cause.** The embargo took the next minute to be published for the time, and an abandonment sets that to midnight.

**Fix.** `View.embargoMinute` is no later than the minute that the cluster's clocks agree on, or the one after the last release if that is later.
So a running cluster still depends on no clock. A node that does not know the time yet goes by the last release, or by its own clock if there is none.

**Test.** `SavepointsTest.anAbandonmentEndsNoEmbargoBeforeItsTime`.
