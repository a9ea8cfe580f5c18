# N221: kept shares of real events have no noise

**Found by** a model that read the manual.

**How it showed.** Analysts can work the table out from a daily rollup's estimates, and no budget covers it.

**Cause.** `plan` measures it exactly, and only rounds it to two digits.

**Fix.** Tables of real events, and their `kept_under.events`, come only from [noisy sums](../private-kept-shares.md). One run costs the sampled listeners one more day's budget: [the argument](../../docs/internals/privacy-proof.md#12-kept-shares).

**Cost.** Small keys all get one share, and intervals are a little wider. A sample needs a few thousand listeners. Tables that 4.0.0 measured stay exact until they are measured again.

**Tests.** `ProposalTest.keptSharesOfRealEventsHaveNoise`, `NoisySumsTest` and `PrivateTablesTest`.
