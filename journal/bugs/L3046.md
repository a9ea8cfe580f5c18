# L3046: `recover --backup` gives up what the settings' store has, and goes on with old settings

**Found by** a model that tested the operator's tools and had not written them. It is what is left of [S349](S349.md) and [O423](O423.md), whose tests give no `--backup`.

**Promise.** `give-up-days` is "for the minutes that no backup has", and a move "leaves the new address in the former folder" (guides/backups.md). `recover` restores the settings before it abandons a day (CHANGELOG.md).
Both recovery pages give the command with `--backup`.

**Steps.** Run one node with a store, on the real clock. Move `store.url` to another folder. Lower epsilon from 2 to 1, publish some more minutes, and wait for `Backed up`. Lose every machine, and start from the unused folders. Run

    hushcount admin recover --backup FORMER_STORE --confirm restore,abandon-day,give-up-days,take-over-store

It also shows with no move, if `--backup` names a backup by hand and the cluster has a store too.

**Expected.** It restores from the store that the settings name as well, as it does without `--backup`. Or it fails.

**Got.** Exit 0, and "none is in doubt". A minute that read 1,819 gives 404, although the store that it has just taken over holds it. Epsilon is 2 again. By reading, later catalogues and tokens are missing too.
After a move, `restore` prints one line that names the other store, and `recover` offers no such step. With a backup by hand, not even that line is due. It showed 2 of 2 times after a move, and once in one run with a folder.

**Control.** Without `--backup`, the minute reads as before, and epsilon stays at 1.

**Cause.** `RecoverCommand.backupPlace` ignores the settings' store whenever `--backup` is given, so `places` never gains it.

**Fix.** `--backup` comes first, and the store that the restored settings name follows it. If that store does not answer, `recover` fails and says to name another. An empty one is passed over.

**Cost.** A recovery from a folder needs the store's keys too.

**Test.** `ObjectStoreIT.aRecoveryFromABackupByHandTakesTheRestFromTheStore`.
