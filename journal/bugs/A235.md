# A235: watches were hidden, claimed too many minutes, or counted a listener twice

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them.

**How it showed.** A deluxe edition's watch on Saturday made Friday's read 0. A release that only the next day's catalogue had claimed all 128 minutes for 68. A listener who played on both sides of midnight UTC counted twice.

**Cause.** One day's time stood for all days, and the minutes followed from the key's time alone.

**Fix.** A period has each day's watch, by the named album's record if there is one. Minutes count only on days whose edition had that time.

**Still open: the listener across midnight.** To count her once, the second day must know what she played on the first. Her first day's events would then change the second day's counts, and the guarantee, which is for one listener's day, does not pay for that. Nor do published counts tell how many played on both. Ending the watch at midnight, or a null total, would lose the whole figure for every release at midnight in Berlin, so the sum stays and the manual says what it is.

**Test.** `WatchesIT`, in which `aWatchCountsAListenerOnce` is expected to fail.
