# H71: a newcomer without room for an archive kept its moves waiting, and nothing said why

**Found by** a model that read the core, and had not written it.

**How it showed.** A real fourth node had 300 KB beyond its disk's reserve, and archives had 400 KB. Nine counter moves stood still, and `status` listed no problem.

**Cause.** The refusal of a closed day was only logged. The controller knew only of disks within their reserve, so it waited the ten minutes that any slow newcomer gets.

**Fix.** A counter copy reports that a file did not fit. `status` names the disk, and the node is passed over at once, as a slow newcomer is. The report has a field of its own, since a copy with `trouble` no longer holds back the ledgers' rows.

**Seen.** In the same run the moves were called off within 20 s, and `status` named the disk.

**The second fix.** Such a node was passed over for ten minutes, and `status` asked for room that had long been made. A seed of the simulation reached this once an unrelated change had
shifted its timing, and did not settle. The pause for a disk now starts at 30 s and doubles up to ten minutes. Ending it when the reported room grows was considered: a report can carry
the refusal and the freed room together, and the pause would then never end early.

**Tests.** `SlowNewcomersTest.oneWithoutRoomForAnArchiveIsNotWaitedFor`, `oneWhoseDiskWasFreedIsSoonTriedAgain` and `RecoveryTest.withinTheDisksReserveAClosedDayIsCopiedOnlyInPlaceOfADamagedOne`.
