# A9: a series called events listeners

**Found by** a model that tested the analysts' reads and had not written them.


**How it showed.** After `per_key` went from 1 to 4, a series over both days had `Hushcount-Counts: listeners` above 300 plays of 100 listeners.

**Cause.** The header went by the first day alone. Risers went by the last.

**Fix.** `Counted.by` asks every day that is read. It cost nothing.

**Test.** `ChangedKeysTest.countsAreOfListenersOnlyIfTheyAreOnEveryDayThatIsRead`.
