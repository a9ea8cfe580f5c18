# A211: a rehearsed restore wrote into the live store

**Found by** a model that tested backups and the object store, and had not written them.

**How it showed.** A trial cluster ran past midnight. After the real loss, the restore took the trial's day, and 4,968 read -269.

**Cause.** The folder knew only the cluster's id, which a trial shares. Of two histories, the restore took the longer.

**Fix.** A folder has one writer, and a recovered cluster becomes that only by `take-over-store`. A restore lists two histories of a day and fails, until `--history` names one. See [the design](../last-copy.md).

**Cost.** One more step in each recovery, before which nothing is backed up.

**Tests.** `LastCopyTest`, `StoreCareTest`, `ObjectStoreIT.aSecondLossRestoresTheAbandonedDayAndChoosesNoHistoryUnasked`.
