# A release waits for its mark in the store

## The problem

Disks that are put back in place look like a power cut ([L16](bugs/L16.md)). Up to 5.0.0 the store's mark was sent beside a release, and nothing waited for it.
So minutes that were published while the store was slow or away could be published again, under a second budget ([L219](bugs/L219.md)). The promises prefer withholding to that.

## The design

A release is agreed, then the counters save it and the store takes its mark side by side, and then it is published (`MarkWait`, `ReleaseMarker`).

| Question | Options | Chosen |
|---|---|---|
| Who sends the mark | The existing chore, with the leader reading its progress. It makes five requests in a row, and rests 250 ms between turns. | A path of its own, with two round trips. The chore only deletes old marks. |
| Is the folder's claim checked each time | Remembering it would save a request, but let a writer that was replaced go on marking. | Yes, beside the listing of marks, so it adds no round trip. |
| A mark of this minute is there already | It may be the last leader's, or a forgotten history's. Its name cannot tell, and 5.0.0 ignores other names. | Its content: the writer, and a keyed hash of the digests. The same writer with another release halts the cluster. This also sees a machine that resumes from an image of its memory with its clock. |
| The cluster does not have the folder | Withholding would keep a rehearsal from ever publishing. | It goes on without marks. `status` already says that nothing is backed up. |
| The store is down for hours | One order for each minute is useless. A logged excuse would go back with the disks. | `skip-store-check` holds in the leader's memory until the store answers. |
| A mistyped `store.url` | It would stop releases at once. | `config apply` first lists the new folder. |

While the operator's word holds, an answer about an earlier release is not used to halt: by then it may have seen the cluster's own later marks.

## The cost

An outage of the store withholds releases. Events are still acknowledged, and published minutes are still read.

Each release also takes longer. These are milliseconds from the test clock's move until `latest` reads the minute, on three nodes with 100 events a minute and SeaweedFS behind a relay that delays each request.
5.0.0 and this design ran alternately, three times each, with six releases for each delay. The 32 cores had a load of about 100, and the builds differ in other things too, so the figures are rough.

| Delay of a request | 5.0.0: medians | Worst | With the wait: medians | Worst |
|---|---|---|---|---|
| None | 147, 196, 154 | 240 | 232, 242, 240 | 416 |
| 25 ms | 156, 204, 154 | 255 | 254, 235, 259 | 349 |
| 100 ms | 154, 213, 140 | 323 | 394, 383, 373 | 481 |

The counters' saving hides part of the two round trips, since 25 ms cost hardly more than none. Why even an undelayed store costs 50 to 90 ms was not traced.

## What is left

- Events that were acknowledged after the snapshot and not published are lost, and verdict totals shrink with them ([A54](bugs/A54.md)). Only writing each batch to the store would help.
- Without a store nothing has changed.
- No real virtual machine was resumed. `StoreCareTest.aMarkMayBeRepeatedOnlyForTheSameRelease` and `ControllerLeaderTest` hold the rules, and `ObjectStoreIT.aDiskImageThatIsPutBackHaltsTheCluster` puts a real image back.

## Tests that had to change

Three cases of `ObjectStoreIT` published while the store was stopped. Two only needed a store that is one release behind, and now get it by `skip-store-check`. The third asserted that releases go on, and now asserts that they wait.
The testers' script for L210 lets the store fall behind in the old way, so it no longer fits. `aStoreThatIsOneReleaseBehindGivesBackTheRestOfALostShard` is its mended form.
