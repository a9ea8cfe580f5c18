# Versioned buckets, and Google's store

**Found by** a model that read other projects' reports, and tried 5.0.0 on MinIO and on a mock of Google's store.

| How it showed | Cause | Fix |
|---|---|---|
| With 90 days of markers, listings timed out and a release was withheld. | Each minute deletes a mark, a plan and an index, and each deletion leaves a marker that listings step over. | A deletion that leaves a marker erases the object's versions and then the marker, at three more requests. Each round also erases up to 200 objects that earlier releases left. |
| On Google's store, an expired day's versions stayed. | Its listings say `Generation` for `VersionId`. | `GoogleGenerations` translates both ways. |
| One interrupted deletion jammed a day's upkeep there. | It answers 404 for what is gone. | That counts as deleted, unless the bucket is missing. |
| A folder with only `days/` in it was "another cluster's". | Consoles stand for a folder by an empty object. | Listings leave those out. |

**Rejected.** A lifecycle rule in the guide would leave the default broken. Google's header for Amazon's form of listing is reported to be refused beside Amazon's signature. One mark that is overwritten would gather versions instead, and a delayed write could lower it.

**Not verified.** Neither Amazon's nor Google's service was run, and the MinIO measurement was not repeated.

**Tests.** `StoreDialectsTest`, `StoreCareTest.oldMarkersGoOnlyWhereNobodyCouldWantTheObjectBack`, and `ObjectStoreIT.oldDaysLeaveTheNodesAndReadTheSame` on SeaweedFS.
