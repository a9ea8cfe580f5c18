# S3116: a date beside an empty `released` is passed over in CSV

**Found by** a model tester of [S3062](S3062.md)'s fix.

**Promise.** A date under another spelling of its column never means released, as in S3062.

**Steps.** On 6 March, store a first catalogue as CSV, with a title of 1 April. Its `released` is empty, and `release_date` or `embargo_until` has the date. Or its only such column is `Release`, `Release (ET)` or `rel_date`.

**Expected and got.** Each is refused, or the title stays hidden. Each is stored, and an analyst reads the title, in 2 of 2 runs. **Control.** Under `released` it is hidden.

**Cause.** Only JSON checks each record for another name; CSV is content once its header has `released`. And the names are still a list, which lacks two that S3062 gives.

**Idea for the fix.** Go by the values: refuse a record without a date if an unread cell holds a date that is still to come.

**Fix.** A CSV row with an empty `released` and a value under a likely other name is refused. A record that has no `released` at all is refused if any unread value, at any depth, starts with a date that is still to come.

**Cost.** An undated catalogue with a column such as `licensed_until` must drop it, or gain an empty `released`. Dates in words, or as numbers of seconds, under an unlikely name are not recognised.

**Tests.** `EmbargoFailsShutTest.aNullDoesNotStandForADateUnderAnotherName` and `aComingDateUnderAnyNameIsRefusedWhereThereIsNoReleased` failed before.
