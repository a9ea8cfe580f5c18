# L483: a repeated `recover` planned the next day without the catalogue

**Found by** a model that tested recoveries, and had not written them.

**How it showed.** The first run failed at the catalogue. The second abandoned the day before it restored, so the next day had no rollups from the catalogue.

**Cause.** Once the controller's file was in, no restore was offered until the halt had ended.

**Fix.** `recover` offers the settings and the catalogue before any order that ends a halt.

**Cost.** None.

**Test.** `WaysOutTest.noHaltEndsBeforeTheSettingsAndTheCatalogueAreBack`.
