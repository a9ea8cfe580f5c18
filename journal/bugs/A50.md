# A50: a restored cluster said that nothing was published

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** After a total loss, `restore` and `abandon-day`, `latest` and every read that defaults to it gave a final 404 until midnight, beside restored days that could be read.

**Cause.** Only a rollback or a copied folder made the latest minute unknown. A cluster that is created again has seen neither.

**Fix.** Before its own first release, a cluster that is halted, or that has a restored day or budget, gives 503, as after a rollback. The last restored minute would be wrong, since the lost cluster may have published later ones.

**Cost.** Until that release, reads must name their last minute. `status` still says "nothing yet", of the cluster's own releases. After `abandon-day --no-backup` with nothing restored, the answer stays 404.

**Tests.** `ClosedDayTest.aRestoredClusterDoesNotKnowTheLatestBeforeItsOwnFirstRelease`, `TotalLossIT`.
