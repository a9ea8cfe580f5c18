# H23: a damaged witness needed the operator

**Found by** a model that wrote the fault tests. The manual named it as a limit.

**How it showed.** A node with a damaged `witness` refused to start until the file was replaced or deleted.

**Cause.** The refusal dates from when every witness was believed. One that may have forgotten something now abstains, as a missing one does.

**Fix.** The node writes a witness that does not vouch, and marks its data so that it cannot pass for an unused folder's. The others adopt it as usual.

**Cost.** None. A cluster of one or two has no majority that vouches without it, and halts as it does for a deleted one.

**Tests.** `WitnessTest.aNodeWithADamagedWitnessStartsWithoutTheOperator` and `WithholdingIT.aDamagedWitnessIsWrittenAnewAndStillShowsARollback`.
