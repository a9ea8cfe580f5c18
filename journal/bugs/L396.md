# L396: full bookmarks hid a new group's gap

**Found by** a model that tested the fixes, and had not written them.

**How it showed.** Abandoned groups had left the bookmarks of 20,000 partitions. A new group lost its offsets and 100 unread records, and `send` succeeded.

**Cause.** Since [L243](L243.md) a full file refused new partitions, and the connector only noted the refusal.

**Fix.** The oldest partitions make room again, but each group keeps one entry. That is enough not to pass for new, and a partition without an entry is owed from offset 0. Only a group past the 20,000th within a year is refused, and then `send` fails. Failing at 20,000 partitions would have shut new groups out for up to a year.

**Cost.** A group whose entries were forgotten, and whose offsets Kafka dropped, may be told of a gap in records that it had read.

**Tests.** `BookmarksTest.oldPartitionsMakeRoomForANewReaderButNoReaderIsForgotten` and `ClusterBookmarkTest.aGroupForWhichThereIsNoRoomFails`. The test of the limit now fills the file with groups.
