# H44: near the memory limit, a power cut left a shard without a leader

**Found by** a model that tried to break the fix of [S8](S8.md), and had not written it.

**How it showed.** On three nodes of 900 MiB with 6 million listeners, one cut in about 20 certainly, and two probably, left a shard leaderless with all nodes up. After a cut that healed,
so did killing the node of a first copy whose second was put off, in three runs of three. 2.0.0 has only the second fault.

**Cause.** A node knew nothing of its peers' copies. So only a shard's first copy could overfill its node, even if that node was dead, and no loaded copy ever made room. The controller
did not call on the storing copy when both others were put off. Garbage in the heap counted against a waiting load, and a load that was cut short waited for a quarter more than it had reached.

**Fix.** A node that is short of memory asks its peers how far their copies are (`PeerLoads`). A copy is needed if no other leads, and it is first or those before it have been silent or put off for 3 s (`NeededCopies`).
For a needed copy the node shrinks its heap, and then gives up copies that another node decides: later copies after 2 s, and any after 12 s, so that two nodes do not both give up theirs.
A stand-in on a full node goes again once an earlier copy decides. The controller lets the storing copy load when no other can.

**Failed attempt.** Without the 3 s and that return, a second copy stood in during a normal start, and its full node refused events.

**Seen.** Twelve cuts in a row healed, in 14 to 30 s on a busy machine. After the kill of a first copy's node the next release came in 5 and 9 s, where the code before the fix had none in 100 s.
The first fault was too rare for twelve cuts to prove its fix; `ShortMemoryTest` sets it up directly.

**Cost.** A node gives up a loaded copy, so that shard has one deciding copy until memory is added. A first copy no longer overfills its node while another leads. A node that keeps a shard waiting collects garbage every 15 s.

**Not covered.** A shard none of whose copies fits in 15/16 of its node's memory still waits. In these runs the stand-in took its node to between 816 and 842 MiB of the 843 allowed.

**Tests.** `ShortMemoryTest`, `LoadGuardTest.aCopyThatWasPutOffStandsInForADeadFirstCopy`, `StoringPlannerTest.aStoringCopyLoadsWhenBothOthersWaitForMemory` and `FootprintTest`.
