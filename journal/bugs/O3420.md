# O3420: a new salt was reported as copies that disagree

**Found by** the simulation, in `OrdealsTest`'s seed 23, after other changes had shifted what it does.

**How it showed.** With one node out of reach, `status` advised restarts and then `abandon-day`, a quarter of a second after the controller had drawn a new salt.

**Cause.** One of a shard's two copies had closed the minute again under the new seed, and the other had not yet. The diagnosis allowed for that between shards, but not between copies.

**Fix.** Two copies whose sums differ by exactly the change of seed are said to be closing the minute again.

**Test.** `CalendarTest.aMinuteThatOnlyWaitsForItsSaltIsNotBlamedOnItsRows`, and that seed.
