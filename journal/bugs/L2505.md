# L2505: an update during a halt made the recovery drop earlier updates

**Found by** a model that tested the operator's tools of 6.0.0.

**How it showed.** Disks were rolled back, and a feed sent its next catalogue update before `recover`. That became the newest catalogue, so an embargo was lifted and the store deleted the right file.

**Cause.** Each order decided for itself whether a halt matters. One that was given on the old state was dated now, and outranked the backup.

**Fix.** `HaltRules` is the one list. While the state may be old, the cluster takes the ways out, revocations, and tokens from the owner of `ca.key`. An order that is not on the list is refused. No halt takes a change of the catalogue.

**Twins.**

- Applying the old settings outranked the backup's newer ones. Now only another store or a smaller epsilon is taken, and the rest keeps its date. A restore takes the backup's settings with those two parts.
- Disks that are put back in place halt the cluster only once the store has answered. The list holds from the leader's start until then, with 503.

**Cost.** Without a backup, other settings can be repeated only after the halt, so after 23:00 UTC the next day is planned without them.

**Test.** `HaltRulesTest`, which is seeded: orders, a rollback, more orders, and a restore.

**What is left.** After an `abandon-day` by hand, and before the restore, an update is taken again and outranks the backup's catalogue. `recover` leaves only moments for that. The cluster would have to know whether a backup is still to come, which no order tells it yet.
`HaltRulesTest.anUpdateBetweenTheAbandonmentAndTheRestoreDropsNoEarlierOne` is the expected failure.
