# S7: a catalogue filled the peers' disks

**Found by** a model that took the documented limits to their ends and had not written the code.


**How it showed.** The node that took a catalogue had room, and the others copied it into their reserves. Ingest stopped, and removing the catalogue did not help for ten minutes.

**Cause.** Only the first node asked its `DiskGuard`, and a replaced file always had its time of grace.

**Fix.** A node copies a catalogue only if it fits beside the reserve, and at the reserve deletes a replaced one at once. Known keys may use the reserve, since releases wait for them.

**Cost.** A node without room for the catalogue answers reads with 503.

**Snapshots.** Copies of ledgers' snapshots did not ask for room either. One now reserves its whole size, and may borrow from the disk's reserve only if it replaces at least as much,
since a copy that only stores has no other way to shorten its log. So a member on a nearly full disk is not refilled, even if its group needs it. The controller's small snapshots do not ask.

**Counters' files** claim their room from the same account (`DiskGuard.claim`), with the same rule. So a node at its reserve neither repairs nor restores a closed day that it lacks, and takes no moving shard.
Two kinds may use the reserve, if they fit in what is free: a member's open day, for which releases may wait, and the file that a backup passes on. The upload of a restore, and a handover's
draft, are deleted at once and do not ask. On real nodes, one with 20 MiB free copied all 48 archives that it lacked before the fix. After it, it copied none until it had room.

**Tests.** `SharedFilesTest.onlyWhatReleasesNeedIsCopiedIntoTheReserve` and `atTheReserveAReplacedFileIsDeletedAndUnmappedButNotOneThatIsOnItsWay`, `SnapshotReserveTest`, and the two `RecoveryTest.withinTheDisksReserve` tests, on real counters in one process.
