# L203: one returning node made its whole shard erase a day early

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** One node of three was away from 22:30 to 01:30 under a raised lateness. After its return a third of the events of 22:45 were `late`, also once it was gone again.

**Cause.** It erased by the lateness that it remembered. As leader it logged its own first kept day, which every copy obeys.

**Fix.** Only an agreed day is logged. A copy that has erased more gives `retry`, declines to lead, and is refilled. See [ending a day](../ending-a-day.md).

**Cost.** A shard whose working copies have all erased early gives no verdicts until the others are back, or the lateness has passed. It used to answer `late`.

**Tests.** `EarlyErasureTest`, and `LATENESS_RAISED_UNSEEN` in the simulation.
