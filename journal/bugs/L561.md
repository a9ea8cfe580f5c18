# L561: before finalizing, a recovery still applied a shorter retention too early

**Found by** a model that tested the fix of L480, and had not written it.

**How it showed.** As L480, on a cluster at level 4. Two days were gone from the store, although the change was undone in time.

**Cause.** At level 4 neither a backup nor the controller's state can carry the former retention.

**Fix.** An unknown former retention counts as for ever, through the last day that could have had a plan when the settings changed. A backup at level 5 says so if it has none. A recovering cluster at level 4 derives the rule from the time of the change, and finalizing records it.

**Cost.** After such a recovery, days past even the former retention can be restored, and stay until that day is over. A controller that 4.0.0 leads does not know the rule.

**Test.** `StoreOrdersTest.itAlsoWaitsIfTheBackupCouldNotNameTheFormerOne`.
