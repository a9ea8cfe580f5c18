# N3111: the guide let one listener decide an incident

**Found by** a model tester of the fix of [A2001](A2001.md).

**How it showed.** The on-call guide said to remove the cluster's incident if no event was `late`. One listener's late event then decided what analysts see.

**Cause.** The advice went by verdicts.

**Fix.** It goes by whether the producers had caught up in time, and says why.

**Cost.** None.

**Tests.** None, since only the guide changed.
