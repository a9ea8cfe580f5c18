# S16: slow readers of rankings ended a node

**Found by** a model that tested the limits and had not written the code. It is a twin of [S1](S1.md).

**How it showed.** With 10,000 listed keys of 1,000 bytes, the 38th slow reader of `/v1/risers?n=10000` ended the node for lack of heap.

**Cause.** A ranking reserved nothing for its rows. Only its turn limited it, and that is given up while the reader is waited for.

**Fix.** It reserves the rows' true size once it has them, while it still has the turn.

**Test.** `LargeReadTest.aRankingReservesItsRows`.
