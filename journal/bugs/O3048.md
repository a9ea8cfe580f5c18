# O3048: an update of the catalogue fails a backup that has just begun

**Found by** a model that tested the operator's tools and had not written them.

**Promise** (guides/backups.md). Each run "saves the settings, tokens, audit log and any catalogue".

**Steps.** Store a catalogue. Run `admin backup` through a proxy, which sends one `catalogue update` when the command asks for the controller's file.

**Expected.** The old or the new catalogue is saved.

**Got.** Exit 1, with "is not the cluster's catalogue". The rest is saved, but no catalogue. It showed 2 of 2 times, and without a proxy in 15 of 17 backups beside about two updates a second. The harm is small, since it fails aloud.

**Control.** If the update comes before the command, the backup succeeds.

**Cause.** `Backup.run` takes the file's name from its first question, and saves the controller's file before it fetches that. `CatalogueBackups.read` serves only the present name.

A twin showed once in four restores from a live store. `BackupBucket.open` failed with 404, since the cluster had replaced its controller's file after the listing.

**Fix.** The backup asks for the catalogue's name just before it fetches it, and again if it has changed by then, up to ten times. The twin in `BackupBucket.open` is not mended; it fails aloud, and a second run passes.

**Cost.** One more request.

**Test.** `BackupTest`.
