# A907 and O557: a day's cut-off end was called unpublished, and its return was half done

**Found by** models that tested the second fix of L29, and had not written it.

**How it showed.** An abandonment cut off a release that only two dead nodes had saved. The minute read 600, then gave 404 and a stream's marker
`published: false`, and read 600 again when the nodes returned. `latest` then stayed 503, and `admin backup` failed on a folder that had the shorter day.

**Fix.**

- The minutes up to `Day.cutOff` give 503, and `status` names the day. `give-up-days` forgets the end, so that it cannot contradict the 404 later.
  A restore that brings only part of it keeps the rest in doubt.
- `CutOffEnds.bringBack` makes the end the newest publication again.
- While a day is cut back, `/v1/backups` gives the fingerprint of its whole end too, and the folder's manifest keeps it. A later backup that finds
  this fingerprint knows the same history, and fetches the shards and then the plan.

**Options that lost.** Adding the day to the lost days would keep streams waiting at the rest of the day even after the nodes' return. Keeping the
shorter fingerprint in the day's record would be controller state for ever, for one folder's sake.

**Limit.** A folder that was written below level 6 lacks the second fingerprint, and must still be moved away.

**Tests.** `SavepointsTest`, `StoreOrdersTest.anEndThatComesBackIsTheNewestReleaseAgain`, `BackupFolderIT`.
