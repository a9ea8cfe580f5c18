# O201: a frozen catalogue was copied into the disk's reserve

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** At 23:00 a follower's free space fell from 58 MiB to 7, of a reserve of 50.

**Cause.** Every file that a plan names counted as needed for releases. Only a ledger's leader needs the catalogue.

**Fix.** No catalogue may take the reserve. By [H201](H201.md), a node without it leads nothing. The files that releases do need are now fetched first.

**Cost.** None found.

**Tests.** `SharedFilesTest.aFrozenCatalogueStaysOutOfTheReserveAndIsNotLostForThat`.
