# S3061: a record with several dates shows all its albums from the earliest

**Found by** a model tester of [S2907](S2907.md)'s fix.

**Promise.** A record is hidden until its `released`, and "What `export` writes can be stored as a catalogue too" (`reference/catalogue.md`). By issue 77, an ambiguous date never means "released".

**Steps.** Store a single of 2025 that is also on an album of 1 April 2026, as two records. On 6 March, export a release with an operator's token, and store that file. Its cells are `Hit (Single); Surprise` and `2025-11-07; 2026-04-01`.
Or store `{"track": "hit", "album": ["Hit (Single)", "Surprise"], "released": ["2025-11-07", "2026-04-01"]}`.

**Expected and got.** The file is refused, or the album stays hidden. It is taken, and an analyst's search finds `Surprise`, in 3 of 3 runs. The lists get no warning. The export gets one about sums by album, whose advice, `--split`, makes it those lists. **Control.** Storing the two records again shows nothing.

**Cause.** `CatalogueInput.rowsOf` makes each combination of names and dates, so every name gets the past date too. `UndatedRecords` looks only at empty dates.

**Idea for the fix.** Refuse a record that has several dates of which one is still to come, and ask for one record for each. Or give all its rows the latest.

**Fix.** A record with several dates is refused if one is still to come. So an operator's export with such a track cannot be stored as it is.

**Test.** A case of `EmbargoFailsShutTest` failed before.
