# G3: Kafka records were lost in silence once the group's offsets had expired

**Found by** a model that tested the release and had not written it.

**How it showed.** A connector read 3 records and stopped. Kafka deleted the next 3, and later the idle group's offsets. The next run counted the rest and exited with 0. [L103](L103.md) had the same cause.

**Cause.** The group's offsets were the connector's only state, and a group without them was taken for new.

| Option | Why not |
|---|---|
| Take every group without offsets to be owed offset 0, unless an option says that it is new | Nearly every first run would need the option. It would stay in the supervisor's command line, and hide the next gap. |
| A local file | A container loses it, and a group has several members. |
| A topic of our own | It needs new rights in Kafka, and goes with the broker's retention rules. |
| The controller's log | Each save would be a new view for every node. |

**Fix.** The cluster keeps a bookmark for each group and partition, with the topic's id (`Bookmarks`). The connector saves it at its start, every 10 s and at its end. Most of the controller's nodes sync it, and a read asks every node and needs most of those.
A group without offsets starts at the lesser of its bookmark and the partition's first offset, so the usual check finds the gap, and deleting a group still reads the topic again.

A review found that the bookmarks' order went by the saving node's clock alone. One save through a node whose clock was ahead would have stood until that time came, and counted records would have been reported as deleted unread. A save now always follows what a node holds.

**Limits.** After a kill the bookmark is up to 10 s old, so a gap can be reported too large. Until [L243](L243.md), bookmarks were in no backup, and were lost with the nodes that had them.

**Tests.** `ConnectorIT.whatIsDeletedUnreadAfterTheGroupsOffsetsHaveExpiredIsAGapButNotToANewGroup`, `aGroupThatHadReadAllThatIsDeletedHasNoGapAndReadsTheRestAgain` and `BookmarksTest`.
