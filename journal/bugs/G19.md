# G19: a quota defeated the disk's reserve and its alerts

**Found by** a model that checked the product's assumptions about file systems. Under `btrfs qgroup limit 150M` a node showed 1.24 GB free while its replicas failed.

**Cause.** The guard asked only `statfs`, and knew only the words for a full disk.

**Fix.** `DiskSpace` takes the least of the file system's figures, the subvolume's quota group and the quotas of the user and group. The reserve follows the smallest size, also when a quota is set later.
Btrfs counts a write as used only at its next transaction, so what it has reserved counts too. "Disk quota exceeded" is now a lack of room, not a failure.

**Rejected.** Probing with `fallocate` would find every kind of quota, but takes the very room that the logs need while it probes.

**Not run.** The test machine's kernel has no quota format for users, so only the reading of the kernel's answer is tested.

**Test.** `DiskGuardTest`, on a real Btrfs.
