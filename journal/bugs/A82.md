# A82: self-set caps never got the solved ladder of thresholds

**Found by** a model that read the controller's code while adding prices.

**How it showed.** Known keys were listed at the fixed thresholds after every day, so a cluster's useful share was lower than the benchmark's. No value was wrong.

**Cause.** The day before's refused share is used only if the two days have the same caps. The drafter was given the settings, whose self-set caps are a placeholder of 120 points, and not the caps chosen for the day.
The benchmark passed the right ones, and the cluster's test had fixed caps.

**Fix.** The draft waits for the day's caps.

**Test.** `PricesIT` reads the day's threshold.
