# L217: one lost object lost a day whose plan the cluster had

**Found by** a model that tested backups and the object store, and had not written them.

**How it showed.** After the store lost an offloaded day's plan, the day gave 503 for good.

**Cause.** An index was found only by its plan, and a plan was written only after an upload.

**Fix.** The index is opened by its name, and the plan is written again. If the index is lost, the archives are found by their pieces' names.

**Cost.** Three more requests for each shard that is fetched.

**Tests.** `StoreCareTest.aDayThatHasLeftTheNodesOutlivesTheLossOf`.
