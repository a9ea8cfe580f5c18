# A352: an upload during a halt made the restored days read wrongly

**Found by** a model that tested backups and recovery, and had not written them.

**How it showed.** Folders were put back, and the daily job stored its catalogue before `admin recover` ran. An album that had read 700 read 0.

**Cause.** The upload built its history on the rolled-back file. The restore then dropped the backup's file as the older one, and the cluster deleted that from the store.

**Fix.** That of [A340](A340.md). The store and `admin backup` share the rule for deleting a catalogue's file. Refusing uploads during a halt would have left the gap between the abandonment and the restore.

**Test.** `RestoredEditionsIT.afterAnUploadOntoARolledBackCatalogue`.
