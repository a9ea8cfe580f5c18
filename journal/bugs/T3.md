# T3: tests of estimates had margins that were widened to pass

**Found by** a model that read the tests' history and had not written them.

**Partly fixed.** `AdviceTest`, `CommandsIT` and the spike have their margins back, and `EstimateStabilityTest` is stricter. Three large keys keep the scaled limit on swings.
The fix of [A14](A14.md) weakened other tests, which [changed-tests.md](../changed-tests.md) lists.
