# L243: connectors' bookmarks were lost when nodes were replaced

**Found by** two models that had not written them, one testing the connectors and one testing upgrades.

**How it showed.** A cluster moved to three new machines while its connector was stopped. Kafka then dropped the group and deleted 50 unread records. The next run passed for a new group's, and succeeded.

**Cause.** [Bookmarks](G3.md) are files on the controller's nodes. No move copied them, no backup held them, and past 20,000 partitions the oldest were dropped.

| Option | Why not |
|---|---|
| The controller's log | Each save would be a new view for every node. |
| A node hands them over as it leaves | A dead one cannot, so three replacements would still lose them. |

**Fix.** A node fetches all bookmarks before it opens a new replica of the controller, so the old member cannot leave sooner. Each member also does so at its start and every ten minutes, which mends an empty or old disk.
The controller's backup file holds them, and a restore keeps the later of each. Past the limit a new partition is refused, unless the oldest was last saved over a year ago ([L396](L396.md) changed that). Fetching and the backup begin at level 5, since 4.0.0 reads neither.

**Cost.** While a connector commits, the store's controller file is written anew with each round, about twice a minute. A newcomer that reaches no majority of the old members joins after five tries, with what the others had.

**Tests.** `BookmarksIT`, and the first five of `BookmarksTest`.
