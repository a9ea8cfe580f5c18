# L21: retention deleted a counter's last checkpoint

**Found by** a model that tested releases and retention, and had not written them.

**How it showed.** With `retention.days = 1`, a cluster that was killed while it caught up over two midnights withheld its releases for good.

**Cause.** A day's files went as soon as the next day closed. In a catch-up nothing of that next day need be saved yet, so the deleted file held
the only record of where the shard stood in the ledgers.

**Fix.** A day goes in two steps. It gives 410 from the same release as before. Its plan, secret and files stay until every shard has a later day on disk
(`Retention.erase`). Keeping only the file would not do: to go on from it, a counter must count the rest of its day, which takes the plan.

**Cost.** None at an ordinary midnight. In a catch-up, erasure comes some seconds later. The controller's log entries have a new field.

**Test.** `RetentionTest.anExpiredDayIsUnreadableAtOnceButStaysUntilTheCountersHaveSavedALaterOne`.
