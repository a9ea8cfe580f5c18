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

**First fix.** Once a share has waited 8 s, a node does those of the newest minute first (`ReadQueue`). All nodes so favour the same reads, which is needed, since a read fails with any of its shares.

**Seen.** On the same data, tops of the newest minute were mixed with risers of old ones, six reads a second. Without the fix 22 of 157 tops failed, and with it none.

**Cost.** Under such overload, reads of old minutes get only what is left.

**Second fix.** Too many costly reads of one minute still expired together, and refusing some on each node would not do, since each would refuse others. So the node that takes a request draws a lot for it,
which with its minute is its *rank* on every counter and in all its rounds. A counter that is behind does the highest rank first. It refuses a lower one that has had no thread for 10 s, and in the 30 s after that, for 1 s.
A full queue gives up its lowest rank, where it refused the newcomer. The planner's reads rank above all others.

**Seen.** Three nodes on four cores of a busy machine, once each way. For 50 s, 300 readers asked for a search of one minute that takes 0.5 s alone.

| Reads begun after the first 20 s | Before | After |
|---|---|---|
| Answered | 0 | 41 |
| Refused | 572, after 20 s | 1,483, after 3.1 s in the median and 12 s at most |

**Cost.** A read that waited 10 to 20 s for its turn was answered, and may now be refused. For up to 30 s after that, and while reads keep waiting, so may one that waits a second at each copy. A download or stream that draws a low lot can break off.

**Tests.** `ReadQueueTest`, and `WideReadTest` for the rank and the refusal.

**After a pause.** A model that tested the fix showed a lone node refusing ordinary reads for 30 s after one pause or burst. An overload now ends as soon as no read waits. **Test:** `ReadQueueTest.anOverloadIsOverOnceNoReadWaits`.
