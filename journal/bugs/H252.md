# H252: a passing lack of inodes stopped snapshots

**Found by** a model that tested 4.0.0 under stress, and had not written it.

**How it showed.** After a minute without inodes, logs grew to 300 MiB on disks of 400, and events were refused.

**Cause.** The fix of [H70](H70.md) has a snapshot that ran out of room wait until the free bytes have grown. They never do if something else was lacking.

**Fix.** It waits so only if the free bytes were under twice the snapshot's size plus the least log. Otherwise it tries again after 8 s.

**Cost.** Under a quota that the node cannot see, a try every 8 s.

**Test.** `FullDiskTest`.
