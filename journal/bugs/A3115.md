# A3115: a watch whose backlog comes after midnight reads `good` for ever

**Found by** a model tester of [A2701](A2701.md)'s fix.

**Promise.** After a backlog, "the rows that reach its end are `incomplete` from then on" (`reference/rollups.md`).

**Steps.** A release at 21:50 UTC is watched until 23:57. The feed is held up from 23:30, and its backlog counts at 00:05. Read the album's first listeners with `--minute` and that date, or with `top`.

**Expected and got.** 4,000, or a mark. It reads 2,000 to 2,000, `good`, in 2 of 2 runs. With `--since 1d` it is marked. **Control.** If the backlog comes at 23:59, the total is marked.

**Cause.** `WatchLosses.ofTotal` goes by the total's own release. No later total of that day exists, and on the next day the track is not watched.

**Idea for the fix.** Let a day's last total take in the next day's delays, as a period does. Incidents already add marks to old rows.

Open.
