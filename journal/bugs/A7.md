# A7: above 1,000 points a counted id was forgotten after the lateness

**Found by** a model that tested privacy and erasure, and had not written them. The manual named it as a limit.

**How it showed.** At 2,000 points, an event sent again 62 minutes later was `late`, and with a new time it counted twice.

**Cause.** Ids expired on purpose: a day of them is 22 KB for a listener of Tidewell's, where all else is 3.

**Fix.** Version 3 of the cap rule lets none expire. A slot's table of ids is merged into a sorted scratch file whenever it has an eighth as many as the file.
A Bloom filter of 12 bits an id stays in memory, with each block's first id and checksum. So about one new id in a hundred, and each resend, costs one read. The file decides,
so replicas may archive at different times and still agree. A dump streams the file, a split copies the child's part, and closing a day closes its files, which have no names. A damaged
block fails the copy, which starts again from its snapshot. The disk's reserve, the room for new copies, the guard on loads and `plan` all count the files.

A day that 2.0.0 planned keeps its rule, since its log must replay to the same counts.

**After the day.** Ids are erased at their day's end plus the lateness, as privacy demands, so no ledger can then know whether an event was counted. A new status would break
producers of earlier releases, so the `reason` of `late` now says when an earlier send may have counted. It is in HTTP's results, `send`'s totals and refused records. In every other case `late` is certain.

**Not chosen.** All ids in memory, even packed, take 8 bytes each, and the self-set caps would shrink to fit. Shorter fingerprints would drop events as duplicates.

**Cost.** With [A17](A17.md), a `tidewell` listener takes 7.5 KB of memory where it took 4.1, and 16 KB of disk in the scratch file and in each snapshot. Each id is written about nine times.
Where memory limits self-set caps, they are lower on the same nodes. All runs had the files in the page cache; a disk's reads were not measured.

**Tests.** `LargeCapsTest.aCountedIdIsADuplicateUntilItsDayIsForgotten`, `IdArchiveTest`, `ListenerDayTest`, `LedgerMachineTest.archivedIdsOutlastASnapshotAndASplitAndTakeNoRoomInALoad`.
On real nodes, 200,000 events of 20 listeners stayed duplicates through a refill, a restart of all and a growth from three nodes to six, and an open day of 2.0.0 replayed to the same count.
