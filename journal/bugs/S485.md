# S485: a revocation waited behind the catalogue's upload

**Found by** a model that tested backups and recovery, and had not written them.

**How it showed.** The store took 25 s for the catalogue. A token was revoked meanwhile, and every machine was lost 15 s later. After `recover`, the token worked again.

**Cause.** One chore wrote the controller's file and then the catalogue.

**Fix.** The catalogue has a chore of its own (`CatalogueFiles`). `status` still names a backed-up minute only once the store has had both.

**Cost.** One more thread on the controller's leader, and its checks of the folder at each turn. The metric's label `part` gains `catalogue`.

**Tests.** `ObjectStoreIT.aRevocationReachesTheStoreWhileTheCataloguesUploadIsStuck`.
