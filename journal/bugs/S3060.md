# S3060: a new record without a date is shown if its track is already out

**Found by** a model tester of [S2907](S2907.md)'s fix.

**Promise.** "Once the catalogue has dates, a new record needs one in an update, and in a whole file if all stored records have one" (`reference/catalogue.md`).

**Steps.** Store `hit,Hit,Ada,Hit (Single),2025-11-07`. On 6 March 2026, update or store a file with that record, a track of the album `Surprise` dated 1 April, and `hit,Hit,Ada,Surprise,` with an empty date. A single that goes onto its album is the usual case.

**Expected and got.** The file is refused, or the album stays hidden. It is taken without a warning, and an analyst's search finds `Surprise`. 2 of 2 updates, and 2 of 2 whole files. **Control.** If the undated record is of a new track, the file is refused.

**Cause.** `UndatedRecords.mayBeShown` compares names only if the track has a hidden record already. If all its records are out, any undated one passes.

**Idea for the fix.** Where new ones need dates, let an undated record pass only if its names are those of a shown one. `aRecordThatTheyHaveSeenMayGoWithoutOne` corrects a title without a date; to keep that, compare albums and artists only.

**Fix.** Where new records need dates, an undated one must have an album that its track already shows.

**Test.** A case of `EmbargoFailsShutTest` failed before.
