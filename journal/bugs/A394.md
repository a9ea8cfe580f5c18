# A394: `NULL` in a key field ignored its fallback

**Found by** a model that tested the fixes to the clients, and had not written them.

**How it showed.** With `--fallback region=country`, 200 plays counted in the region `NULL`.

**Cause.** [L327](L327.md)'s fix passed over a null only if it was also a fault, and in a key field `NULL` is text.

**Fix.** Where a field has a fallback, an unquoted `NULL` or `null` is a null in each of its sources.

**Cost.** A key of that spelling then needs quotes.

**Test.** `CsvDumpsTest.aNullInAKeyFieldIsTextOnlyWithoutAFallback`.
