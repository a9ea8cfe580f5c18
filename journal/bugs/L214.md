# L214: a day left the nodes although its object was damaged

**Found by** a model that tested backups and the object store, and had not written them.

**How it showed.** One bit flipped in the store. The sound copies were deleted, the day gave 503, and `status` named no problem.

**Cause.** Only sizes were compared, and a failed fetch was only logged.

**Fix.** A day leaves only against a receipt, for which every byte is read back. A damaged file is sent again. A node that finds no sound file has the day put back on the nodes, which then report it as lacking.

**Cost.** The leader downloads each day once before its logs go, and once before it leaves. Damage that comes later is found only by a read.

**Tests.** `StoreCareTest.aDayLeavesTheNodesOnlyOnceItsDamagedObjectIsReplaced`, `LastCopyTest`.
