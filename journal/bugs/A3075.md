# A3075: a day's hours never get an acquired track

**Found by** a model that tested the fix of A2310 and had not written it.

**Promise** (guides/postgresql.md). "Each day that the cluster can read is kept equal to it, also if … your token's label acquires a track."

**Steps.** A label exports with its own token. It acquires a track after a day's hours are copied and before the day is, as while the export catches up. Run the export twice more.
It needs no race in a schema of 6.0.0, which copied the day again for its delay marks after the change, but not its older hours.

**Expected** a fresh export's tables. **Got** exit 0. `daily` has the track's 5,000 plays, and `hourly` never does (2 of 2 runs, each way). **Control:** with the change after the run, they are equal.

**Cause.** `Periods.copy` renews the hours only if a stale day's digest changes. That assumes that the day was copied under the same catalogue as its hours. A day that is copied between a change and the next `copyCatalogue`, for the first time or for its delay marks, already has the new digest.

**Fix.** A period is `unchecked` from its copy until the next look at the catalogue. If that finds a change, unchecked hours and the hours of unchecked days are copied again in any case. So are all hours of such an export's schema from 6.0.0. A stale day is copied before any of its hours. To compare the day with its last hour would miss a change between two hours.

**Tests.** `FollowingTest.aDayThatWasCopiedUnderANewerCatalogueThanItsHoursHasThemCopiedAgain`, and the seeded test before it.
