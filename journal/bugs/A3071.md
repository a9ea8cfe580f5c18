# A3071: a day's invalid records count against its neighbour, so the damaged day is closed

**Found by** a model that tested the fix of [A2803](A2803.md) and had not written it.

**Promise** (guides/import.md). "The command names each day that has no events, or over one invalid record for every ten."

**Steps.** There is one file for each day of arrival. That of 03-04 has one late play of 03-03, and 500 records of 03-04 whose `user` is called `user_id`. The next file has two late plays of 03-04. Import 03-04.

**Expected** a refusal that names the day. **Got** exit 3, and the day is closed for good with 2 of 502 (2 of 2 runs). **Control:** without the renaming, 502.

**Cause.** `DayEvidence.note` ignores an invalid record's own time, even if it is sound, and charges the days of the valid records beside it. If such a day is outside `--from` and `--to`, nothing is refused. If it is inside, the message names the wrong day.

**Fix.** A long run of invalid records counts against every day that it may hide, also beyond its file's first or last valid record. [A3070](A3070.md)'s check of sizes catches the stragglers as well. The parser still gives an invalid record no time.

**Cost.** A sound day beside such a run needs `--accept`.

**Test.** `DayEvidenceTest.stragglersInTheNextFileDoNotPassForTheirDay`.
