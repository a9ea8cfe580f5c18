# A3521: a crash that lost nothing marked every later day

**Found by** a model tester of the [watermarks](../watermarks.md). It was never released.

**How it showed.** `send -` was killed, and its job run again in 15 s. Or a deploy started the new producer, and then killed the old. Every event counted, and each later day read `incomplete`.

**Cause.** A newcomer replaced a dead producer only after 30 s, and was dropped if it ended sooner. One that had started first replaced none.

**Fix.** A newcomer that has ended still takes a dead producer with it. One that started within five minutes before another stopped replaces it, if that had run for five minutes by then.

**What stays.** Two producers that start within five minutes are taken to belong together, since a fleet whose first member crashes looks the same as such a deploy. The tester's second script starts them seconds apart, and so still gets its mark. So does a successor that ends within 5 s, or one that started early and under another leader of the controller. Each errs towards the mark, and `source` avoids them all.

**Tests.** Three cases of `SourceWatchTest`.
