# T272: the checker failed no run for its waits or shares

**Found by** a model that held the checker against the manual's promises. It showed by reading.

**Cause.** A starved machine misses waits, so they were only printed. The share of wrong refusals was still that of 3.0.0's filters: 1%, or 6% with spaced repeats, and any number within a listener's last 5% of points.

**Fix.** A missed wait fails a run, unless `--untimed` is given, as the tests on real clusters do. A spike is held to the same waits as a lost node.
Short fingerprints may refuse 0.03%, plus three standard deviations. A refused event that had room now takes that room, which replaces the 5%. Chance still weighs in a short run: 10,000 events allow 0.16%, and a million 0.04%.
That bound could fail a short run by luck, so [a Poisson tail replaced it](../changed-tests.md#from-8aefc261-to-d3ecaae4).

One run under `large.toml`, with eight spikes, a kill and a pause, passed: at worst 1.6 s for a verdict and 1.0 s for a release, and none refused of 9,924 events that fitted.

**Tests.** `WatchedNodeTest` and `JudgeTest` judge written records, so no machine's speed enters.
