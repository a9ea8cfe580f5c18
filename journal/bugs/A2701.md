# A2701: a watch lost a backlog, and read `good`

**Found by** a model tester of 6.0.0.

**How it showed.** A feed was held up from 05:30 to 08:00. The watch of a release at 05:00 read 1,000 to 1,000, `good`, for 4,000 listeners.

**Cause.** The watch list drops events that arrive after its 128 minutes. Delays were judged by a period's own edges, and totals not at all.

**Fix.** `WatchLosses` judges a watched key by its watch's own end. If many events left the watch, a total or a period that reaches that end is `incomplete`. A total goes by its own release, so that its row never changes, unless it is [a day's last](A3115.md). One from before the backlog came has no mark, like any running total.

**Cost.** Rows of the watch list always have the columns `incomplete` and `change_incomplete`. PostgreSQL's views need no such mark, since the export refuses the watch list, as `PostgresIT` checks.

**Tests.** `WatchedBacklogIT`.
