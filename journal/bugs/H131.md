# H131: `status` blamed the rows of a minute that only waited for its salt

**How it showed.** `bench/run simulate --ordeals --seed 19` at 3e0a9e98. For a moment `status` said that the counters' rows did not add up to the ledgers', and advised abandoning the day if that lasted. The minute was published 27 ms later.

**Cause.** That reason was the last of a list, and was given without comparing the sums.

**Fix.** `status` uses the comparison that decides the release, `Agreement.compare`. It has two new reasons: the salt is being confirmed, and the counters are closing the minute again under a new one.
`CalendarTest.aMinuteThatOnlyWaitsForItsSaltIsNotBlamedOnItsRows` covers both.
