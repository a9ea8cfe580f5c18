# L71: a replica that started while reads failed set its sound files aside

**Found by** the model that fixed the regression of [L70](L70.md), while it looked for the same mistake elsewhere.

**How it showed.** Reads failed for 30 s on three nodes while a day ended. The day's end asks for snapshots, which failed, so every replica started again and set its files aside. The cluster did not come back.

**Cause.** Since [H14](H14.md), a recovery takes a file that fails two reads for damaged. It cannot know whether another copy is left.

**First fix, in part.** If a replica's `intact` mark and its vote both fail to read, the fault is the disk's: the recovery changes nothing, and is tried again.
That left reads that fail only for the log or the snapshot. On three real nodes whose logs failed to read at a start, the cluster stopped for good.

**Fix.** A recovery that meets an unreadable file asks the others, and sets it aside only if they can replace the copy (`SpareRule`). Otherwise it changes nothing, and is tried again.
A replica asks only while it answers nobody, so two cannot each count on the other. Nothing is ever taken back, so no replica vouches for an older state.

**The same mistake elsewhere.** An unreadable `intact` mark made the folder a copy until the next start. A split's first state was deleted if its label failed to read.

**Rejected.** Taking files back from `damaged`: the replica may have acknowledged entries meanwhile, which would have to be merged in.

**Cost.** Two replicas of three that meet a lasting bad sector at the same moment wait for the operator, even if their nodes kept running. So does one beside a replica whose disk fails writes.
A replica whose mark and vote are both unreadable for good stays down until its folder is emptied.

**Seen.** On three real nodes, reads of the logs, and then of the snapshots, failed at a start and came back 4 s apart. All 4,000 events were published both times. Both scripts of H14 still pass on Btrfs.

**Tests.** `FailedReadsTest`.
