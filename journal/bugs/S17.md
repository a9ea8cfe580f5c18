# S17: one token's slow downloads kept other analysts out

**Found by** a model that tested the clients and limits and had not written them.

**How it showed.** On a heap of 768 MiB, beside 8 slow downloads and 5 slow streams, another token got 429 for a download of one row, and its stream no rows.

**Cause.** The share kept for another token, a sixteenth of the lane, was less than the 12 MiB that any download reserves.

**Fix.** For reads and streams, a share and the room kept for shares are at least 16 MiB.

**Cost.** On a heap of 640 MiB, streams may hold 6 MiB more, and other tokens' downloads run one at a time.

**Test.** `AdmissionTest.onTheLeastHeapAShareHoldsADownload`.
