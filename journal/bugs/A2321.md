# A2321: a skip rate of 20% read 200%

**Found by** a model tester of 6.0.0.

**How it showed.** An artist gained a track after the day was planned.

**Cause.** That of [A2702](A2702.md).

**Fix.** The same.

**Cost.** The same.

**Tests.** `StatedBoundsIT`.
