# A3112: a relapse leaves the first outage's lost hours unmarked

**Found by** a model tester of [A2001](A2001.md)'s fix.

**Promise.** The cluster adds an incident "for the minutes in which it was down itself, … if their events are late by the time that producers can send them" (`reference/http-api.md`).

**Steps.** With the default lateness, the cluster is down from 20:00 to 22:30, up for a minute, and down until 01:00. In that minute the producer sends three minutes of its backlog, as the rule presumes. The rest is `late` at 01:00.

**Expected and got.** The hours from 20:03 are marked. Only 22:31 to 23:59 is. The 6,000 plays from 21:00 to 22:00 read about 0, with no mark, in 2 of 2 runs. The day's total is marked. **Control.** Without the minute in between, 20:00 to 23:59 is marked.

**Cause.** `Outages` judges each gap alone, and forgets a backlog that producers cannot have sent yet.

**Idea for the fix.** Keep in the controller's state since when a backlog is presumed, and until when. A gap that begins before then counts from the backlog's oldest minute. This too goes only by clocks.

Open.
