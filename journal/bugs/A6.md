# A6: a catalogue that rotted under a running node was read, and backed up

**Found by** three models that tested the limits, the backups and other testers' leads, and had not written that code.

**How it showed.** One bit of a node's copy changed. That node gave an artist 100 plays where the others gave 200, and a backup sealed the damaged bytes, so a restore made them the true
catalogue. A damaged file of known keys made all of a node's counters fail in a loop.

**Cause.** A shared file's SHA-256 was checked when it was opened, and its mapping was trusted from then on.

**Fix.** `CheckedFile` notes a CRC32C for each KiB in the same pass that checks the SHA-256. Every later read, by an answer, a counter or a backup, is of a copy that has passed its checksum. At the first
failure the read gets 503, and the node copies the file again. A scrub was the alternative, but it leaves a time in which wrong answers are given.

**Cost.** A 256th of each file's size on the heap, and about three blocks checked for each track that is looked up.

**Tests.** `CatalogueTest.aCatalogueThatRotsGivesNoAnswer`, `SharedFilesTest.aCopyThatIsDamagedUnderARunningNodeIsNotReadAndIsReplaced`, `KnownKeysFileTest.aThresholdThatRotsIsNeverUsed` and `CatalogueBackupsTest`.
