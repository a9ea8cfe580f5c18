# L302: a rollup that the catalogue could not fill made the counters fail all day

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** A rollup from the catalogue stood before a minutely one, and the catalogue lacked its column. Every copy of a counter shard failed within the day's first 31 minutes, and only `abandon-day` was left.

**Cause.** Known keys name their rollup by its place. They were drafted from the settings, and rollups were dropped or given ids only afterwards.

**Fix.** `DayPlanner` fits the keys to the catalogue first, and drafts from the result. Counters pass over a known key beyond the plan's rollups, so that such a day of 4.0.0 goes on.

**Cost.** None found.

**Tests.** `DayPlannerTest.knownKeysGoByTheRollupsThatTheCatalogueLeaves`, `KnownKeyListingTest.aKnownKeyOfARollupThatThePlanLacksIsPassedOver`.
