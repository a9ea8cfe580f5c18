# A2318: a label's day missed its mark `delayed`

**Found by** a model tester of 6.0.0. A region without a listed row stayed `good`.

**Cause and fix.** See [A2806](A2806.md). Whenever a day is copied again, one track is looked up for each region, and its mark compared.

**Test.** `FollowingTest.aLabelsRowsGetADelayThatNoListedRowOfTheDayShows`. Its script and control pass.
