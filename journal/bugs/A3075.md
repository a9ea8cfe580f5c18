# A3075: a day's hours never get an acquired track

**Found by** a model that tested the fix of A2310 and had not written it.

**Promise** (guides/postgresql.md). "Each day that the cluster can read is kept equal to it, also if … your token's label acquires a track."

**Steps.** A label exports with its own token. It acquires a track after a day's hours are copied and before the day is, as while the export catches up. Run the export twice more.
It needs no race in a schema of 6.0.0, which copied the day again for its delay marks after the change, but not its older hours.

**Expected** a fresh export's tables. **Got** exit 0. `daily` has the track's 5,000 plays, and `hourly` never does (2 of 2 runs, each way). **Control:** with the change after the run, they are equal.

**Cause.** `Periods.copy` renews the hours only if a stale day's digest changes. That assumes that the day was copied under the same catalogue as its hours. A day that is copied between a change and the next `copyCatalogue`, for the first time or for its delay marks, already has the new digest.

**Idea.** Compare the day's keys with those of its last hour, and mark the hours stale if they differ. After an upgrade, mark all hours stale.

Open.
