# A2300: a sum in SQL lacked named regions, and called itself whole

**Found by** a model tester of 6.0.0.

**How it showed.** `WHERE region IN ('SE', 'NO')` gave a label 30,339, at most 35,598, for 40,000 plays: it had no rows of Norway.

**Cause.** An aggregate sees its rows, and not the condition that chose them. Only a row of nulls made a sum open-ended, and any condition on the region dropped it.

**Fix.** `hushcount_in(parts, 'SE', 'NO')` chooses the rows and tells the sum what it is meant to cover. The sum is whole only if it has each named value, and with several fields each combination.
With plain `parts`, a sum is whole only if the key has nothing but the track.

The rule of one region alone would not have done, since the script's sum has only Sweden's rows. To give a label rows of every listed region would have told it of values that only rivals have.

The first fix still called a plain sum of one region whole, to spare the queries of 6.0.0's guide. But no aggregate can tell `region = 'SE'` from a condition that also names a region in which no key was ever listed, so that exception is gone.

**Cost.** Every sum of regions or types needs `hushcount_in` for an upper end or a ratio. Queries that were written for 6.0.0 read `at least` until they use it.

**Tests.** `WholeSumsTest`, with a seeded property and the former expected failure. `GuideTest` and `PostgresIT` check the answer of each query in the guide, and `SumsTest` runs the shared cases.
