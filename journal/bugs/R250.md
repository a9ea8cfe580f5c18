# R250: plays of tracks with many artists ended every node

**Found by** a model that tested 4.0.0 within its limits, and had not written it.

**How it showed.** With four rollups that name the artist, three requests of 100,000 plays of tracks with 32 artists ended two or three nodes with heaps of 1 GiB.

**Cause.** A leader judged a whole round before it asked whether its entries had room in the log. Every limit counted the batches' bytes, and here an event of 40 bytes makes 22 KB of rows.

**Fix.** Entries that wait for their logs share a 32nd of the node's heap. The judge asks before each block of 256 events, and leaves the rest of the round at `retry`. A shard with nothing waiting may always judge, so each round makes progress.
Pausing the round was rejected, since the minute's seal would wait behind gigabytes of rows.

**Seen.** No node exited. The same requests got 503, which asks for a resend; together they make over 6 GB of rows. With two artists they got 200.

**Cost.** One comparison for each block of events, and resends under such a burst.

**Test.** `HeldBackEntriesTest`.
