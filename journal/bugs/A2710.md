# A2710: a report's CSV hid missing days

**Found by** a model tester of 6.0.0.

**How it showed.** On a cluster's first Monday, three days were the week's `total`, and `good`. Only the page warned.

**Cause.** An `Answer` did not carry its missing minutes.

**Fix.** It does. A report's CSV, and every format of `get --with`, then end with `missing_minutes`, and the command prints a note. The figure and its word stay, since they hold for the minutes that it has.

**Cost.** Such files have one more column.

**Tests.** `StatedBoundsIT`.
