# H303: one node's hung log stopped every release

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** The disk with the log of the controller's leader was frozen, while `data/` worked. After the next order no release came, and `status` gave 503.

**Cause.** Lines were written by the thread that logged them, here the one that publishes. Raft and the disk's probe were well, so the node kept the lead.

**Fix.** A node queues its lines for a thread of their own, and drops them once 8,192 wait. Lines below a warning go first. The log of reads is never dropped, so reads at that node still wait.

**Cost.** A node that is killed can lose its last lines.

**Test.** `NodeLogTest`.
