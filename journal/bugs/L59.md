# L59: events were `early` just after all clocks had leapt together

**Found by** a model that recorded clients under faults, and had not written the code.

**How it showed.** All three nodes' wall clocks stepped ten minutes ahead at once, as on a host that wakes from sleep. For about 1.5 s, events with the time that every clock showed got the final refusal `early`: 611 in five steps.

**Cause.** The fix of [L28](L28.md) leaves a node's own leap out while its peers show the old time. Their cached samples, from before the step, also counted as backers of that time, so it was not in doubt.

**Fix.** After a node's own leap, a sample backs a time only if it must have been taken afterwards. Until then a time that would be refused gets `retry`.
At first that held only for a leap that was left out. A model that tested the fix showed the same refusals if one clock was 4 s off, or the leap came in two steps. It now holds for any leap.

A model that tested the operator's tools showed them once more, if one clock leapt 4 s before the others: its samples of them were newer than its own leap, but up to a second old.
So while a node's own clock shows another time than the agreed one, it asks its peers afresh before it gives `early` or `late`.

**Cost.** On a node with a wrong clock, a batch with such a refusal waits for one more round trip, or for a second if a peer is silent. After one node's leap, its shards give `retry` in place of `early` or `late` for about two seconds.

**Test.** `ClockLeapTest.theOldTimeIsDisputedAtOnceWhenAllLeapTogether` and `theOldTimeIsDisputedAtOnceWhenTheOthersFollowALeap`; `ProposerTest`.
