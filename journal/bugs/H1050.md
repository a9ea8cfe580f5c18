# H1050: counters that caught up filled the heaps of small nodes

**Found by** [runs on 258 one-core servers](../scale-6.md).

**How it showed.** Under long overload, 66 nodes ran out of their 1 GiB heaps. So did 15 when a zone came back after 35 s at 8 million events a second.

**Cause.** A delivery of rows took streams until it had 8 MiB, and a counter that is behind has one on its way on every link. One heap held 112 half-received messages, with 540 MB.
A counter that is late or cut off asks all copies of every ledger, so each backlog also came several times over.

**Fix.** A delivery takes streams until it has a 2,048th of the node's memory, from 2 to 8 MiB. An ask that has gone to all copies gets only its part of 2 MiB of the outbox, and the rest is asked of one.

**What is left.** The pieces are smaller, but nothing bounds their sum over all links. No node died in one later run, with a zone's return and three minutes of overload.

**Test.** `HeldCreditsTest`, `FeedServerTest.aPatientAskGetsOnlyTheStartOfABacklog`.

**In 7.0.0** their sum is bounded. A stream has one answer at a time on its way or waiting to be counted, and each credit says how long that may be: the receiver's share of the heap, divided by its streams.
An answer still has one chunk's slice at least. The number travels in bits that 6.0.0 passes over. With a heap of 1 GiB it is under 2 MiB from 65 ledger shards on. No large cluster has run with it.
The test is `FeedServerTest.theAnswersOfAllLedgersTogetherFitTheReceiversHeap`.
