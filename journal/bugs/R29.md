# R29: reads and releases slow down with the day's salts

**Found by** a model that tried to break the fix of [N5](N5.md), and had not written it. That file has its figures.

**Cause.** Each value's noise walks through all of its day's salts, a look-up with estimates did so up to four times for a key, and reads' time limits were fixed.

**Fix, for reads.** No published bit changes, and neither does the proof.
- From 64 salts on, a key's minutes take one walk.
- A counter that is asked a large question first checks that the asker waits long enough: 20 s, and as much again for every 16 salts. If not it says so at once, and is asked again. That holds for look-ups, rankings, downloads and the next day's plan.

Three nodes ran on four cores of a busy machine, once each way, from a build that was patched to give every minute a new salt:

| Keys, at 23:57 | Before | After |
|---|---|---|
| 10,000 | 6.0 s | 2.6 s |
| 100,000 | 503 | 14 s |
| 250,000 | 503 | 34 s |
| 250,000 with `since` | 503 | 47 s |

**Cost.** From 16 salts on, a large read takes one more round trip. If every copy of a shard hangs on such a day, its 503 comes later: after 30 minutes under 1,440 salts. Another copy is still asked after 8 s.

**What that left.** The work itself still grew, so such reads are slow, and so are releases with many unlisted keys above the floor. Without state that cannot change under this noise: a minute's value has a weight on what each earlier salt drew.

**Not tried.** Keeping the filter's eleven sums for each such key, which would make its record over six times as large. Keeping a leader's tag through a planned hand-over, which changes the proof.

**Tests.** `ManySaltsTest`.

**A second look** changed nothing. Every salt draws at least one Gaussian of its own, which has a weight in each later value, so no rearrangement that keeps the published bits can skip a salt.
Fewer salts need a tag that outlives its leader. But the proof rests on a tag being only in one leader's memory: a logged one comes back with the disks, and one that is handed over covers no crash, and needs a new argument that only one history can use it.

**A third look** was on paper only, and changed nothing. With the same bits, work can be saved only by keeping it, and the sums above are the way to do that.
They are as secret as the noise, would be derived again at every load, and do nothing for a look-up of an unplayed key, which must take as long as a played one's.

**The fix** is to have few salts: [the controller draws the seed](../salts.md), and keeps it through any election. `SaltsUnderFaultsTest` fails without it, and `NoiseWorkUnderElectionsTest` counts the Gaussians of a value and a release with and without elections. Days that 3.0.0 published keep their salts, and so their cost.
