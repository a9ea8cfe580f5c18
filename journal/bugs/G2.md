# G2: a Btrfs snapshot passed for its original

**Found by** a model that checked the product's assumptions about file systems, and had not written it. A lone node's subvolume was snapshotted and put back, and 05:01 read 1,040 and then 583.

**Cause.** A file's identity was its inode and birth time, and a snapshot keeps both.

**Fix.** The identity also names the volume, where that has a stored name which a snapshot does not share: a Btrfs subvolume's UUID, a ZFS dataset's id, or an LVM volume's. A name that is missing on either side raises no alarm.
Marks of older formats get theirs at the first start. One that has not been touched since its Btrfs snapshot was made counts as a copy, which covers a snapshot from before the upgrade.
An overlay shows a lower layer's inodes and birth times too. A mark is therefore opened for writing first, which copies it up and gives it a new birth time.

**Rejected.** `f_fsid` for every file system: XFS derives it from the device number, so a reboot could halt a cluster. Disks' serial numbers, which would show a restored cloud volume: no such disk was at hand to learn when else they change.

**Not run.** The test machine's kernel has neither ZFS nor the device mapper. The ZFS id was checked against `zfs_statvfs` in its source, and LVM's on staged files. [The manual](../../docs/internals/faults.md#copies-and-snapshots) lists what cannot be told.

**Tests.** `SnapshotIT` and `FileIdentityTest`, on real Btrfs, XFS, ext4 and overlay mounts.
