# L19: nodes that were declared lost went on acknowledging

**Found by** a model that reviewed the recovery. One that tested the runbooks showed it on real processes.

**How it showed.** Two nodes of five were cut off, and their shards declared lost. A minute later they acknowledged 87 events that were never counted.

**Cause.** Two copies of a shard can commit without the controller, and did so for ever.

**Fix.** A node reads the view linearizably every 10 s. Once its copies have followed that view, it may give verdicts until 30 s after it asked. That is checked as a batch
arrives, and again as its verdicts leave. `declare-lost`, and its twin `abandon-day`, wait until enough silent nodes to commit have been silent for 35 s.

**What is left.** Events that such nodes acknowledged in those 30 s are dropped by the order, as it says. A majority of the controller that is declared lost and still runs cannot be fenced:
to it, one node has failed.

**Cost.** Ingest rides out 20 to 30 s without a controller, and no longer any time. The two orders may wait 35 s. Each batch reads the clock twice more.

**Tests.** `LedgerServiceTest.givesNoVerdictWhileItsViewIsTooOldToShowThatTheShardIsStillItsOwn`, `WritingOffTest`.

**In 7.0.0,** with a store, such a majority halts at its first release after the survivor's `take-over-store`, which is the last step of `recover` ([N2504](N2504.md)). Without a store nothing has changed.

Without a store, the budget now names the first day after that order as [resting on the operator's word](A65.md). A majority that runs on for longer spends more days than that one. No fence can reach it, as above.
