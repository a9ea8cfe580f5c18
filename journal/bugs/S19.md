# S19: many long series at once froze a node

**Found by** a model that went to the documented limits, and had not written the code.

**How it showed.** 120 series of 50,000 points at once, on a heap of 640 MiB or 1 GiB: the node collected garbage, and gave no verdict for over 100 s.

**Cause.** The fix of [S1](S1.md) reserves a read's figures, but a series built its list of points before that, and held it while it waited for room.

**Fix.** `Timeline` reserves its points before it makes them.

**Test.** `LargeReadTest.aSeriesReservesItsPointsBeforeAnyKeyIsRead`.
