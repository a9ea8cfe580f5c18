# A release time with a named zone ended the embargo early

**Found by** a model that gave 5.0.0 the times that Trino, Java and Go write.

**How it showed.** `2026-03-06 12:00:00.000 America/New_York` was stored as its date with no warning, so the title was open 17 hours early.

**Cause.** Whatever followed the hour was dropped unless it was a plain offset. So was any time under `--date-format`.

**Fix.** `ReleaseDates` reads offsets and zones' full names, with or without a pattern. It warns of every time without a zone, and refuses any other ending.
Abbreviations are refused, since the JDK reads `IST` as Iceland's time. A time that comes twice as the clocks go back is taken as the later.

**Test.** `CatalogueImportTest`.
