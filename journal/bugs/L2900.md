# L2900: nodes that returned deleted the cut-off end of a day that had left for the store

**Found by** a model tester of 6.0.0.

**How it showed.** With `store.local_days`, a day was abandoned and cut back while the two nodes that had saved its last release were down. They returned after the day was offloaded, and deleted their files. A minute that had read 600 stayed at 503.

**Cause.** `ClosedDays.mayLeaveTheNodes` kept a day with a shard that was given up, but not one with a cut-off end. Nobody hands over the end of an offloaded day.

**Fix.** Such a day stays on the nodes until its end is back or given up. One that 6.0.0 has offloaded is fetched again.

**Cost.** That day's disk, until then.

**Test.** `StoreCareTest.aDayWhoseEndWasCutOffStaysOnTheNodesUntilThatIsGivenUp`.
