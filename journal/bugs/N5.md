# N5: a snapshot of whole disks reused noise

A known limit. A model that tested privacy, and had not written the code, showed it on a loop-mounted image.

**How it showed.** The disk was imaged, one listener played one track, the minute was published, and the image was put back. The minute was published again: her track read exactly 1 less, and every other key the same.

**Cause.** The noise followed from the day's secret alone, and [no rule on the nodes can see such a rollback](L16.md).

**Fix.** A ledger's leader keeps a random tag in memory, and each seal carries it to the counters. A minute's seed is the sum of its seals' tags, and a new seed gives a new salt. After a rollback the leaders are new, so the salt is.
A replay reads the logged tags, and gives the same bits.

**The first design did not fit.** The idea was to salt each tree node by the minute that closes it. But this tree is in the Haar basis: the root's Gaussian is in minute 0's noise, long before the root closes. What works is to draw the same
distribution from left to right. At a new salt, the rest of the day is drawn given the noise so far, by a Kalman filter down the tree. Accuracy, calibration and budget stay as they were, and without a new salt the values agree with the old rule's to twelve digits.

**Other designs.**
- A fresh salt in every minute would also cover snapshots of memory. A value then depends on every earlier minute's Gaussians, which measured 100 times the cost of one value, for every read and every listing test.
- A salt for each term of the controller would change more seldom. But counters close a minute, and list keys, before the controller sees it, so each release would need another round through its log.
- A salt from the history's digest tells an analyst whether two histories are equal.
- A wholly new tree at each salt spends the budget again after every election.

**The review.** A model that had not written it compared 58,050 values on real clusters with its own implementation, and found no exact difference after rollbacks. It showed that the proof's two budgets leave out
listing's tries under `lookups = "listed"`, which the proof now says. It also found that a test clock's steps of two minutes gave a new salt in every minute. Minutes that share a seal now share a salt.

**What is left.** Two histories cost two budgets, and a value that was published can change, which is L16. A snapshot that includes the leaders' memory brings their tags back. Days that 1.0.0 or 2.0.0 planned keep the old rule.

**Cost.** Every salt of the day adds to each value's work: on a busy machine 2 µs with one salt, 7 µs with 10, 53 µs with 100 and 230 µs with 1,440. A minute with a new salt also tests every unlisted key above the floor before it closes.
The cheap bound for listing bars knew only the old rule and is gone, so a bar for 256 minutes takes 24 µs. Up to 2,900 Gaussians now enter a value, so the proof needs a tighter bound on the quantile's error. It was measured again.

On one node with a million such keys, the two releases after a restart took 1.7 s and 8.6 s, where 2.0.0 takes 0.5 s. With 120 salts they took 15 s and 23 s. On three nodes and four cores, a look-up of
250,000 keys took 5.5 s with 4 salts and 34 s with 276, and got 503 with 1,372. That last is [R29](R29.md).

**Tests.** `WithholdingIT.aMinuteThatIsPublishedAgainAfterAnUnseenRollbackHasOtherNoise`, `SaltedNoiseTest`, `GoldenTest` and `ProposerTest`. The counters' tests and the simulation run with changing salts.

**The argument, checked** by a model that had not written it. An image of memory does bring the tag back, but a machine that resumes from one usually finds its clock moved on, and L16's argument does not cover that. A leader now draws a new tag
when its wall clock has moved by over 5 s between two looks (`ProposerTest.aLeaderThatResumesFromAnImageOfItsMemoryDrawsANewTag`). It has not run on a real virtual machine. Two resumes of one image differ only if the kernel reseeds its generator, as Linux does where the hypervisor tells it.
With the clock rewound as well, only a fresh salt in every minute would help, at 100 times the cost of each value. That is a stated limit.

**In 7.0.0** a producer's [receipt](../receipts.md) halts the cluster before the second release. What is left is [L16](L16.md)'s.
