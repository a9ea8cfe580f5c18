# A3071: a day's invalid records count against its neighbour, so the damaged day is closed

**Found by** a model that tested the fix of [A2803](A2803.md) and had not written it.

**Promise** (guides/import.md). "The command names each day that has no events, or over one invalid record for every ten."

**Steps.** There is one file for each day of arrival. That of 03-04 has one late play of 03-03, and 500 records of 03-04 whose `user` is called `user_id`. The next file has two late plays of 03-04. Import 03-04.

**Expected** a refusal that names the day. **Got** exit 3, and the day is closed for good with 2 of 502 (2 of 2 runs). **Control:** without the renaming, 502.

**Cause.** `DayEvidence.note` ignores an invalid record's own time, even if it is sound, and charges the days of the valid records beside it. If such a day is outside `--from` and `--to`, nothing is refused. If it is inside, the message names the wrong day.

**Idea.** Charge an invalid record to its own day where its time can be read. Charge the others to every wanted day that the file may hold, or refuse any file that is mostly invalid.

Open.
