# H37: a fault that begins while another node restarts stops their shards

**Found by** the simulation's ordeals, written by a model that had not written the replication. It was not shown on real processes.

**How it shows.** One node is stopped cleanly. Before it is back, another's disk begins to fail writes, or its port to drop calls. Their common shards have no leader until that is mended.

**Cause.** The restarted replica must hear from both others, since it cannot tell that its own disk is old. The group cannot leave the faulty one out, since that takes a commit.
It is the limit on two faults close together, but with a node that still runs. A hung disk, a cut link and a stuck newcomer pass the same test.

**Not fixed.** A replica that has failed remembers how far it was, and could answer the gate from memory. That changes what the gate and `declare-dead` take for a witness,
and would not help if only that replica has the newest entry. It was not tried. `admin declare-dead` is the way out, once the faulty node is stopped.

**Test.** `OrdealsTest.serviceGoesOnIfADefectBeginsWhileAnotherNodeIsDown`, which is expected to fail.
