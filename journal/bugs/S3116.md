# S3116: a date beside an empty `released` is passed over in CSV

**Found by** a model tester of [S3062](S3062.md)'s fix.

**Promise.** A date under another spelling of its column never means released, as in S3062.

**Steps.** On 6 March, store a first catalogue as CSV, with a title of 1 April. Its `released` is empty, and `release_date` or `embargo_until` has the date. Or its only such column is `Release`, `Release (ET)` or `rel_date`.

**Expected and got.** Each is refused, or the title stays hidden. Each is stored, and an analyst reads the title, in 2 of 2 runs. **Control.** Under `released` it is hidden.

**Cause.** Only JSON checks each record for another name; CSV is content once its header has `released`. And the names are still a list, which lacks two that S3062 gives.

**Idea for the fix.** Go by the values: refuse a record without a date if an unread cell holds a date that is still to come.

**Fixed in part.** A CSV row with an empty `released` and a value under a likely other name is refused. `EmbargoFailsShutTest.aNullDoesNotStandForADateUnderAnotherName` failed before.

**Still open.** A first catalogue with its dates under a name such as `Release` or `rel_date`, or nested, is stored without dates, with only a note. No list of names is whole; refusing any unread column that holds coming dates would be.
