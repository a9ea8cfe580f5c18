# L510: in a rolling upgrade, one clock's jump ended a day on a sound copy

**Found by** a model that tested the fix of [late erasure after a pause](../ending-a-day.md), and had not written it.

**How it showed.** The one upgraded node's clocks jumped while it was cut off for 72 s. It later filled a lagging 4.0.0 copy, and a third of the new events were `late`.

**Cause.** By reading: it took the jump for a pause and sent blank entries. 4.0.0 logs whatever a copy has erased, and takes no part in refilling.

**Fix.** A gap is taken for a pause only once the upgrade is finalized.

**Cost.** Until then, a paused node that stays cut off erases late by the pause.

**Tests.** `HorizonTest.untilTheUpgradeIsFinalizedNoGapIsTakenForAPause`.
