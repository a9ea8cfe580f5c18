# S8: loads after a power cut got nodes killed for memory

**Found by** the fault runs on real machines, where the kernel killed three nodes of thirty.

**Cause.** Each load was checked against the free memory and reserved none. A shard's first deciding copy was not checked at all, nor was a split's seed that had to be read from disk.

**Fix.** A load reserves its snapshot's size until it is in memory. A first copy may overfill its node, but only to 15/16 of the memory, and is given up beyond that like any other.
While one waits, other loads yield to it, and the node reports that much less memory, so that the controller unloads copies.

**Seen.** Three loaded nodes were killed, and restarted with too little memory for their state. With 1,500 MiB their anonymous memory peaked at 1,731 before the fix and 1,426 after it.
With 1,200 MiB, of which the heap could take 768, it was 1,721 and 1,262. The limit was the node's setting, and the kernel did not enforce it.

**Cost.** A shard none of whose copies fits waits for memory, where its node might have survived.

**Not covered.** A heap or counters that grow while a snapshot is being read, which cannot be cut short.

**Tests.** `LoadGuardTest`, which also gives up a load and takes it up again (T5).
