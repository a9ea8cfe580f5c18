# L71: a replica that started while reads failed set its sound files aside

**Found by** the model that fixed the regression of [L70](L70.md), while it looked for the same mistake elsewhere.

**How it showed.** Reads failed for 30 s on three nodes while a day ended. The day's end asks for snapshots, which failed, so every replica started again and set its files aside. The cluster did not come back.

**Cause.** Since [H14](H14.md), a recovery takes a file that fails two reads for damaged. It cannot know whether another copy is left.

**Fix, in part.** If a replica's `intact` mark and its vote both fail to read, the fault is the disk's: the recovery changes nothing, and is tried again.
A snapshot that failed to read while loading is read once more by the recovery, where it was set aside unseen.

**What is left.** Reads that fail only for other files, as when the page cache holds those two. If that strikes most copies as they start, the group stops. The sound files stay in `damaged`,
but nothing takes them back. Doing so changes what a replica vouches for, and was not tried.

**Cost.** A replica whose mark and vote are both unreadable for good stays down until its folder is emptied.

**Tests.** `FailedReadsTest`, whose second test shows what is left. On three real nodes the same fault now sets nothing aside, and the cluster comes back by itself.
