# H912: a resend stopped a shard, and overload could keep it stopped

**Found by** a model that stressed 5.0.0, and had not written it.

**How it showed.** Producers resent their last 3 s of events, and others waited 28 s. Under overload a shard gave almost no verdicts for up to 200 s.

**Cause.** The leader answered `busy` after 7 s for an entry that it still judged. The resend was all duplicates, each of which took about 90 µs to look up, and so it timed out again.

**Fix.** The leader answers all that its judge has, and lets in only about a second's work. A resend's ids are looked up together. [overload.md](../overload.md) has the design and the runs.

**Tests.** `OverloadTest` and `SuspectsTest`.
