# A527: sound CSV rows no longer exposed moved columns

**Found by** a model that tested the fix of [L390](L390.md), and had not written it.

**How it showed.** Two rows with `10,000 Days` counted under a wrong key, among 997 sound ones whose time stood in a fallback, or which `--where` skipped. 4.0.0 refused them.

**Cause.** That fix took all those rows for damaged, so the wide ones alone showed the file's width.

**Fix.** Only one such row of a file is overlooked.

**Cost.** Two damaged rows among the first 16 make the rows that end in a separator `invalid`, with the reason.

**Test.** `CsvDumpsTest.rowsWithTheirTimeInAFallbackStillExposeMovedColumns`.
