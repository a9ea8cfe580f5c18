# L204: one machine's clock jump erased a shard's day

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** A machine's wall and monotonic clocks jumped by 26 hours while its network was gone for 2 s. Its shard then called every event `late` until midnight.

**Cause.** The jump made the peers' readings seem old, and the node carried the time on by two clocks that it took for independent. It spread as in [L203](L203.md).

**Fix.** A gap between two looks at the clock counts as 10 s, until no other clock has answered for a minute. The fix of L203 stands behind that.

**Cost.** A node that wakes after the deadline and stays cut off erases a minute later, and [some logs later still](../ending-a-day.md).

**Tests.** `HorizonTest.aJumpOfBothClocksEndsNoDay`, `CutOffLeapTest`, and `CLOCK_JUMP` in the simulation. `RememberedHorizonTest` now asks every second, where it moved the clock a minute at a time. It demands the same millisecond.
