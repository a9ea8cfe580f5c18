# H253: a leader behind a congested link kept its lead

**Found by** a model that recorded clients of 4.0.0 under faults, and had not written it. It saw that once.

**How it showed.** The queue on one node's link was made to grow over 20 s, to about two seconds' worth. The node led the controller and a ledger. Events waited over 75 s, and `status` gave 503. A queue that comes at once does no harm, since it causes an election.

**Cause.** Heartbeats still arrived in a steady stream. The controller's leader never handed over for slowness, and every step of a ledger's hand-over had a time-out of at most a second.

**Fix.** Each group's leader times its heartbeats (`RoundTrips`). If all followers are slow to answer it, but answer each other promptly, it resigns with longer time-outs. No lead is handed to a member that answers slowly. It needs no new message.

**What failed.** The first version did not ask how the followers see each other. `StarvedGroupTest` showed that it changed leaders when every node was slow.

**Seen,** with that first version, once, on a busy machine: the longest wait was 2.1 s. With the second, another model saw 0.9, 1.8 and 10.6 s, for queues of 0.2, 1 and 2 s each way.

**Cost.** Events wait during such a hand-over.

**Test.** `RoundTripsTest`. It replaces an expected failure that asked the controller for the move, which cannot help when the controller's own leader is the slow one. That model found it less strict, so it now counts the delay against time-outs, and asks for the lead back. A node that lags but answers promptly is left to the older relief, which `PlacementReconcilerTest` covers.
