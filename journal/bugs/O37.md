# O37: after `give-up`, every backup failed

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** Six counter shards of a day were only on a dead node, which was given up. `admin backup` then failed on every run and never saved that day's 42 sound shards, the alert never ended, and the next dead node's drain needed `give-up` too.

**Cause.** The controller recorded only the node, and not which shards of which days had gone with it.

**Fix.** `GivenUpShards` records them with the day, at `give-up` or `give-up-days`, but only if every holder that is not given up has said that it lacks them. Backups, drains and the alert skip them.
A shard comes off the record once a node has read a sound archive of it. Reads that need one still give 503.

**Cost.** A day has one more optional field, and a node's report names the days that it lacks, where it had their hash.

**Tests.** `GivenUpShardsTest`, two cases of `BackupFolderIT`, and `WithholdingIT.backupsSucceedOnceALostShardIsGivenUpAndTakeItWhenItReturns`.

**Review.** A model that had not written it read the code. A silent newcomer with the only copy did not keep a shard off the record; it does now (`GivenUpShardsTest.norWhatASilentNewcomerMayHave`).
A move could drop a shard that had come back, which is [L93](L93.md). And a backup's plan carried the record, so a restore could give up a shard that had turned up since.
Plans now leave it out (`ClosedDayTest.aBackupGivesUpNoShardThatMayHaveTurnedUpSince`). So after a total loss, the restore of a day that lacks a shard fails for that shard until `give-up-days` is run again.
