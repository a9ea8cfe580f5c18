# A2801: an import took a listing's first 1,000 objects for all

**Found by** a model that tested 6.0.0. A day of 1,200 objects was closed with 1,000 plays, for good.

The cause, the fix and the test are those of [L2800](L2800.md).
