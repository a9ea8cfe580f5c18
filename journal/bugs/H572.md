# H572: a top of new releases by label and region got no answer

**Found by** a model that tested the fix of [A237](A237.md), which caused it. No release has it.

**How it showed.** With three labels of 200,000 tracks and 180 regions, the top of one day's 24 releases took over 100 s.

**Cause.** Each of the 540 groups searched the catalogue anew, and by its label rather than by the date. Only the tracks that it found counted against the ranking's limit.

**Fix.** A search goes by the detail that the fewest rows share, which the indexes tell. A ranking searches once for the same details, and starts no search that could take it past 500,000 rows. One that ends at too large a group counts against the 5,000 tracks instead.

**Cost.** A group past that limit is `listed_only`. The limit counts rows that the reader may not see too, so the flag can tell her that the searched labels are that large.

**Test.** `KeyJudgeTest.aSearchGoesByTheDetailThatFewestRowsShare`. No test reaches the limit of rows.
