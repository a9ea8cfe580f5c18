# A2300: a sum in SQL lacked named regions, and called itself whole

**Found by** a model tester of 6.0.0.

**How it showed.** `WHERE region IN ('SE', 'NO')` gave a label 30,339, at most 35,598, for 40,000 plays: it had no rows of Norway.

**Cause.** An aggregate sees its rows, and not the condition that chose them. Only a row of nulls made a sum open-ended, and any condition on the region dropped it.

**Fix.** `hushcount_in(parts, 'SE', 'NO')` chooses the rows and tells the sum what it is meant to cover. The sum is whole only if it has each named value, and with several fields each combination.
With plain `parts`, it is whole only if the key has one field beside the track, all rows have one value of it, and the reader has rows of every listed value.

The rule of one region alone would not have done, since the script's sum has only Sweden's rows. To give a label rows of every listed region would have told it of values that only rivals have.

**What is left.** With plain `parts`, a condition on one listed region and others in which no key was ever listed still gives a whole sum of the first. No aggregate can tell that from `region = 'SE'`, and to open both would take the upper end from every query in 6.0.0's guide.

**Cost.** A label's role, or an export with a scope, as a rule needs `hushcount_in` for an upper end. Sums of several regions always do.

**Tests.** `WholeSumsTest`, with a seeded property and a `@KnownBug` for what is left. `GuideTest` and `PostgresIT` check the answer of each query in the guide, and `SumsTest` runs the shared cases. The script and its control pass.
