# A338: a week by region left out a region that was listed in it

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them.

**How it showed.** A region with listed keys on the first day only had no row, and was not in the sum.

**Cause.** The regions were those of the last two days.

**Fix.** They are those of every day that is read.

**Cost.** A pass over each day's last release. A node keeps what it found.

**Test.** `SlowRollupsIT.aBreakdownHasTheRegionsOfEveryDay`.
