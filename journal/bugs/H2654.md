# H2654: a busy node had less room than `plan` counted on

**Found by** a model's study of 6.0.0 on nine real servers.

**How it showed.** Listeners and keys stopped at 39 to 45% of 4 GiB, where `plan` and the manual counted on 54%.

**Cause.** That figure was for a heap of half its limit. Under load the heap grows to the limit, and buffers grow too.

**Fix.** `MemoryShares.roomWhenBusy` [allows for both](../excerpts.md#the-memory-that-a-busy-node-has). `plan`, the self-set caps and the warning about a node's or zone's loss go by it.

**Cost.** `plan` asks for a third more nodes of 4 GiB, and 8% more of 8 GiB. Where memory limits the self-set caps on such nodes, they are lower by as much. From 16 GiB on nothing changes.

**Test.** `MemorySharesTest`.
