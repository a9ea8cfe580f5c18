# L242: a restart hid what a mistyped `--where` had lost

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** A mistyped `--where` skipped 200 plays, Kafka deleted 150, and the connector started once more. The mended command then counted 50 and reported no gap.

**Cause.** The restart rightly saw no gap, as its own options had read those records. But it committed the jump before it had read anything, when its options were not yet in doubt. Four classes shared the decision of what to commit.

**Fix.** [One owner](../connector-commits.md) decides. A jump that rests on an earlier run's reading is held like that reading, and only an event releases held offsets. Before, a change of the cluster's fields released them too.
A log that was cut back now lowers the committed offset at once, also while offsets are held.

**Cost.** Records that were held when a field was dropped stay uncommitted until the next event.

**Tests.** `CommitReasonsTest`, and `ConnectorIT.aRestartWithAMistypedConditionDoesNotHideWhatWasDeletedMeanwhile`.
