# L3091: for one wrong bit in a manifest, `admin backup` cut a sound file of a last copy short

**Found by** a model that tested the fixes of 7.0.0, and had not written them. It came with the mend of [L3041](L3041.md).

**Promise.** Each run "checks and mends the days that are already there, also expired ones" (reference/backups.md).

**Steps.** Back a day up into a folder, and let it expire. Flip one bit of a file's `bytes` in the day's `manifest.json`. Run `admin backup`, raise the retention, and run `admin restore`.

**Expected.** The file stays as it is, and the day is restored.

**Got.** The backup fails, but has cut the file from 372 bytes to 370. The restore fails for that shard, and the day's top gives 503. It showed 2 of 2 times. The parity still has the bytes, for someone who mends the manifest by hand.

**Control.** With the same manifest and no further backup, the day is restored.

**Cause.** `DayFolder.mendFromParity` trusts the manifest's length, and replaces the file before it checks the result.

**Fix.** The rebuilt bytes go into a draft, which replaces the file only if it has the manifest's checksum. Otherwise the run fails and names the file.

**Test.** `DayFolderTest`.
