# O3480: just after a new salt, `status` called a shard's copies divided, and named `abandon-day`

**Found by** the simulation's ordeals, at seed 23, once other changes had moved its timing.

**How it showed.** One node could not be called, and another restarted, so the controller drew a new salt. For a moment `status` said that the counters' copies disagreed, and that the day might have to be abandoned. The minute was published 4 s later.

**Cause.** One copy had closed the minute again under the new salt, and the other not yet. `status` allowed for that between shards, but not between one shard's copies.

**Fix.** Two claims whose sums differ by just the two seeds are no dispute.

**What is left.** Only the leader that replaced a seed knows it, and only the last one. So the wrong advice can still show for a moment if the leader changes just then, or a copy is two salts behind.

**Test.** `CalendarTest.copiesOfWhichOnlyOneHasTheNewSaltYetDoNotDisagree`.
