# L219: even a store misses some rollbacks

**Found by** a model that read the manual against the promises. 6.0.0 takes the first option below, so only the open minute's events are still lost: see [the design](../marks-before-releases.md).

**Cause.** A release does not wait for its mark in the store, and events have none. So disks that go back by less than the store has heard look like a power cut.

**Why no fix keeps the other promises.** Take two runs that agree up to a moment at which the disks are imaged. In the first, the power then fails for ten minutes. In the second, the store is out of reach for those minutes,
the cluster publishes on, and the images are put back. Both now start with the same disks, the same store and the same clocks. The first must publish those minutes, and the second must not. Any rule gives both the same answer.

| Option | Verdict |
|---|---|
| Publish only once the store has the mark | Removes the second run, but every outage of the store stops the releases. The manual of 5.0.0 promised the opposite. |
| Wait for the mark only while the store answers | Leaves the second run as it is. The mark is already sent when a release is agreed, before anyone can read it. |
| Let the store grant minutes ahead, and halt on a start that finds some unused | Halts the first run too, so every power cut costs a day. |
| Note on the disks that the store is behind | The note goes back with them. |

No option helps the open minute's events, short of writing each batch to the store. What limits the harm is the new salt: a second release costs a second budget, and shows no exact difference.

**Test.** `ControllerLeaderTest.withAStoreTheyHaltTheCluster` and `noReleaseIsPublishedBeforeTheStoreHasItsMark`.

**In 7.0.0** the open minute's events have a witness too: producers' [receipts](../receipts.md), which the two runs above do not share. The loss halts the cluster and is named. The simulation's `OPEN_MINUTE_PUT_BACK` is the test.
