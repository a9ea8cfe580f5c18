# N3541: the limits on look-ups left out the refused listeners

**Found by** a model that reviewed [their design](../refused-listeners.md), by reading. No release had it.

**How it showed.** Each key is read with its twin, which one listener can make present. A look-up of one key could thus carry twice the signal that it was charged for, and the audit's bounds no longer followed.

**Fix.** `Exposure` adds one key for each kind that has twins, and at most doubles the number.

**Cost.** A token's prompt look-ups of one key fall from 500,000 to 125,000 at once. Large ones cost 2% more.

**Test.** `RateLimitTest.aKeyThatIsReadWithItsRefusedListenersIsChargedForThemToo`.
