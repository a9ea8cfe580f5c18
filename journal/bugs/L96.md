# L96: a restart trusted a checkpoint whose sync had failed

**Found by** a model that read the code. Another one showed it and fixed it.

**How it showed.** In a test, a checkpoint's sync failed, the node started again, and later checkpoints were saved behind it. After a power cut the log ended before all of them.

On a real node with such a disk emulated, about 6 KB of its logs never reached the disk, and none with the fix. That node lost no counts in two short runs, so only the test shows a loss.

**Cause.** After a failed sync Linux keeps the bytes in its cache, calls later syncs a success, and never writes them. `DayLog.recover` synced and believed what it read.

**Fix.** It writes the last checkpoint again, syncs it and checks it once more. That is left out if another checkpoint was begun after it, which shows that its sync succeeded.

**Twins.** A Raft log has the same fault on a file system without direct writes, so recovery writes again the entries that were never reported as synced. Other files are written to a draft, which a failure discards.
Not changed: the sound start of a damaged Raft segment is copied through the cache, and a failed sync there can damage that copy again.

**Cost.** One write and sync for each log at a start. A log cannot be loaded while its disk refuses that, as a full Btrfs or ZFS may.

**Tests.** `FailedSyncTest`, on a simulated disk that drops writes. Both cases fail without the fix.
