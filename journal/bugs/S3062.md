# S3062: `Released (ET)` and other spellings of the column are passed over

**Found by** a model tester of [S2907](S2907.md)'s fix.

**Promise.** A date "under another spelling of its column never means released: the record stays hidden, or the input is refused by name" (issue 77, part 1).

**Steps.** On 6 March, store a first catalogue with an album of 1 April, whose column is `Released (ET)`, `Released (YYYY-MM-DD)`, `album_released`, `embargoed_until` or `Embargo`. Or store JSON in which `released` is null beside a `release_date`.

**Expected and got.** Each is refused, or the album stays hidden. Each is stored, and an analyst reads the album, over HTTP and with the command, which prints only its general hint about `--field`. `Release`, `rel_date` and a nested `meta.release_date` do the same. **Control.** `Released` hides it, and `release_date` is refused.

**Cause.** `CatalogueInput.OTHER_NAME_OF_RELEASED` is a list of endings. `LooseNames.endRecord` takes a null for a date that was given.

**Idea for the fix.** Go by the values: without a `released`, refuse an unread column that holds a date still to come. At least, refuse any unread name with `releas` or `embargo` in it whose cell is a date.

**Fix.** Any name with `released` or `embargo` in it counts as another name, and so does one beside a `released` that is null or empty in JSON.

**Test.** Three cases of `EmbargoFailsShutTest` failed before.
