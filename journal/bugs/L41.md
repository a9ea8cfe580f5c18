# L41: one slow clock held two right ones back, and true events were `early`

**Found by** a model that tested the core's fixes and had not written them.

**How it showed.** All three clocks were an hour slow, and two were set right. Every event with the true time got the final refusal `early`. It came with L28's `LeapGuard`, and was never released.

**Cause.** The guard left the two leaps out, so the guarded times all agreed, and L23's test for a disputed time looked only at those.

**Fix.** A time is also disputed unless a majority of the wall clocks show it. Such events then get `retry`, and `status` says that the clock that did not leap may be the wrong one.

**Cost.** While two leaps are left out, events that really are early or late get `retry` too. The time still stays slow until the last clock is set right (L28).
A leader reads its samples of the clocks once more for each round of entries.

**Tests.** `ClockLeapTest.aTimeThatOneSlowClockHoldsBackIsDisputedUntilItIsSetRightToo`, with `ProposerTest.noEventIsRefusedByATimeThatIsInDoubt`.

The finder's script resent on `retry` until it timed out, although `retry` is the right answer here. It now posts once, sets the last clock right, and demands that the events then count. A model
that had not written the fix agreed. The script never ends with a count, so it does not show that each counted once.
