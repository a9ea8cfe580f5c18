# H43: abandoning a day again after a second lost controller left its ledgers without a leader

**Found by** a model that fixed [L51](L51.md), on that bug's script.

**How it showed.** After going on from a kept copy of the controller, two new ledgers waited for ever to hear from nodes that were not their members.

**Cause.** New ledgers' ids followed from the day alone. Both controllers had abandoned the same day, so nodes held other groups under those ids.

**Fix.** The ids also follow from how many rollbacks the controller has seen.

**Test.** `CalendarTest.twoHistoriesThatAbandonOneDayShareNoLedger`.
