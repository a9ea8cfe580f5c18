# H14: an unreadable sector, or a flipped version, kept a replica or its node down

Found by a model that tested replication and had not written it.

**How it showed.** On Btrfs, one flipped bit in a log made its replica restart for ever with "Input/output error". In a log's first block, or on any file system in the header's version, it kept the whole node from starting.

**Cause.** Only a failed checksum counted as damage. And every start read each log's header, which has no checksum, and believed it over the folder's `owner` mark.

**Fix.** A read of an open file that fails twice is damage, in logs, summaries, snapshots and every checksummed file. Headers are consulted only if `owner` is missing or damaged.

**Cost.** An unreadable segment is set aside whole. A volume that fails reads for a moment, and takes writes again at once, costs its replicas a refill.

**Counters' files.** A failed read of a mapped file arrives as an error of the JVM, and already counted as damage. But extending a log reads its last block, and that failure passed for a failed write:
with one bad sector in each of 49 logs on Btrfs, 14 copies never caught up. The last block is now read before a log is opened or extended.

**Tests.** `DamageTest.anUnreadableFileIsReplacedFromTheOthers`, `UnreadableLogTest` and `DataFolderTest.aLogOfThisReleaseWhoseVersionHasRottedIsLeftToRaftToReplace`.
