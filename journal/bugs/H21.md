# H21: `retry` took over 10 s, and reads failed on every node

**Found by** the fault runs on real machines, in 75 requests.

**Cause.** The 8 s began only once the events were read, and were kept by the forwarding thread, which an overloaded node starves too. Before that a request could wait 3 s for its token's check, and 3 s for each step of its memory.

**Fix.** The 8 s run from the request's headers, less the time spent waiting for its sender, and the request's own thread keeps them. All its waits for memory share 3 s. If the time runs out while it is read, it gets 503.

**Cost.** The forwarding thread gives up after 7.5 s. If the request's own time runs out first, all its events get `retry`, and those that had counted are `duplicate` when they come again.

**Tests.** `HeldRequestTest` and `IngestTest.retryComesAlthoughTheForwardingThreadIsHeldUp`.

## The reads

**Traced** on pinned nodes, two to a core, after the checker's bulk load. A cluster without noise lists nearly every key, so a first top of a minute took 6 to 14 s.
The checker's reads of random minutes then kept the one thread for large reads busy, with ingest over, and every top failed, while look-ups took 20 ms.
The 369 reads of the real runs left no logs, but four of those six clusters had no noise either.

**Cause.** Large reads waited in order of arrival, so under overload each reached the thread as its 20 s ran out. Every node asks the same copies, so no other node did better.
After 8 s a read also asks the other copies, which adds to the load.

**Fix, in part.** Once a share has waited 8 s, a node does those of the newest minute first (`ReadQueue`). All nodes so favour the same reads, which is needed, since a read fails with any of its shares.

**Seen.** On the same data, tops of the newest minute were mixed with risers of old ones, six reads a second. Without the fix 22 of 157 tops failed, and with it none.

**Cost.** Under such overload, reads of old minutes get only what is left.

**Still open.** Too many costly reads of one minute, such as large look-ups, still expire together. Refusing some on each node would not do, since each would refuse others.

**Tests.** `ReadQueueTest`, of which one is expected to fail.
