# H70: a snapshot that did not fit restarted its copy again and again

**Found by** a model that tested the fix of [H42](H42.md) and had not written it.

**How it showed.** A real node had 24 MiB free when the erasure after midnight asked two ledgers for snapshots of 32 MB. They restarted six times in 100 s, and loaded their state each time. Nothing was lost.

**Cause.** Any failed snapshot restarted the replica, and left the snapshot requested. A requested one skips the guess of its size, so it was tried again every 34 s in the same room.

**Fix.** A snapshot that runs out of room deletes its draft, and the replica goes on. The next try waits until the disk has gained an eighth of its room, or for ten and a half minutes, since the state may have shrunk.

**Seen.** The same run had no restart, and one try for each ledger. Both snapshots were written once room was made.

**What is left.** Each try fills the disk for a moment, in which another group's write can fail. The failure is told by the system's words, so with translated messages the replica restarts as before.

Known issues once listed it beside [H37](H37.md), as a double fault that needs `declare-dead`. Nothing above is one.

**Cost.** On a full disk an erasure can wait those minutes although its snapshot would fit by now.

**Test.** `FullDiskTest`, for the restart. The wait was seen only on the real node, since a test cannot set the free room.
