# N221: kept shares of real events have no noise

**Found by** a model that read the manual.

**How it showed.** Analysts can work the table out from a daily rollup's estimates, and no budget covers it.

**Cause.** `plan` measures it exactly, and only rounds it to two digits.

**Fix.** None yet. Two designs were weighed on paper, and neither was built.

- Noise on the finished rows states no budget. Keys are pooled by their exact sizes, so one listener can move a whole key from one row to another.
- Averaging the tables of 200 disjoint parts of the sample bounds that. But with ten rows it needs a noise of about 0.1 on each share, which is more than the intervals allow for.

The promising way is to pool by noisy sizes, and add noise to each pool's sums of clipped listeners. The estimates' coverage must then be measured again.

**Cost.** None so far.

**Tests.** `ProposalTest.keptSharesOfRealEventsHaveNoise`, which is expected to fail.
