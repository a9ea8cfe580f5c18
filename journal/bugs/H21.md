# H21: `retry` took over 10 s

**Found by** the fault runs on real machines, in 75 requests.

**Cause.** The 8 s began only once the events were read, and were kept by the forwarding thread, which an overloaded node starves too. Before that a request could wait 3 s for its token's check, and 3 s for each step of its memory.

**Fix.** The 8 s run from the request's headers, less the time spent waiting for its sender, and the request's own thread keeps them. All its waits for memory share 3 s. If the time runs out while it is read, it gets 503.

**Cost.** The forwarding thread gives up after 7.5 s. If the request's own time runs out first, all its events get `retry`, and those that had counted are `duplicate` when they come again.

**Not traced.** The 369 reads that failed on every node in the same runs.

**Tests.** `HeldRequestTest` and `IngestTest.retryComesAlthoughTheForwardingThreadIsHeldUp`.
