# N3: without birth times, a plain copy of a witness vouched

**Found by** a model that tested the privacy promises and had not written the code.

**How it showed.** On ext4 with inodes of 128 bytes, a `cp -a` backup that was copied back had the inode and the modification time of the file that it replaced, and noise was reused.

**Cause.** Java gives the modification time where there is no birth time, and the witness made do with that.

**Fix.** A node refuses to start on such a file system, before it writes a file. The change time cannot stand in, since a rename and a new owner both move it.

**Cost.** Such folders must be moved before the upgrade.

**Test.** `FullDiskIT.aFileSystemThatCannotShowACopyIsRefused`, on a ramfs.
