# R2: a look-up over half a year always gave 503

**Found by** a model that took the documented limits to their ends and had not written the code.


**How it showed.** One track in 180 regions with `since=365d` failed every time on an idle cluster.

**Cause.** All days were asked for at once. A counter queues 64 large requests, and the reader gave up on the rest after 2 s.

**Fix.** That of [S1](S1.md): a read has at most 32 pieces, or about 2,000 keys, in flight.

**Tests.** `PieceTest`. `LargeReadIT.aLookUpOverManyDaysIsAnswered` checks the answer, but passed on 2.0.0 too: whether the queue overflowed depended on the machine's speed.
