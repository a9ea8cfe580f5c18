# H2603: catching up after an outage of the store filled the disks, and the cluster stayed dead

**Found by** a model tester of 6.0.0.

**How it showed.** Rows waited for the store until three volumes of 1 GiB were nearly at their reserve. Within 20 s of the store's return they had no byte free, and the controller stopped too.

**Cause.** The counters wrote the backlog without claiming room, while the last snapshots went on holding the rows that were already saved.

**Fix.**

- The reserve grows by the rows that wait, so intake stops while the counters' files still fit.
- On a disk within its reserve, each trim is followed by a snapshot, which frees those rows.
- Counters close only as many minutes ahead as a sixteenth of the free disk holds.
- Their checkpoints, merges and scratch files claim their room above the floor that is kept for the logs, and otherwise fail as on a full disk. So the controller lives, and `add-node` can be given.

**Costs and limits.** An outage of the store stops intake after about half as many rows. In the script that was at 11.9 of 16 million events, with 430 MiB free.

**Tests.** `CapacityTest.theReserveKeepsRoomForWhatCountersWillMakeOfTheWaitingRows`, `OutboxTest.onAShortDiskEachTrimFreesTheRowsThatASnapshotHolds`, `DeferredMergeTest.neitherAMergeNorACheckpointTakesTheRoomThatIsKeptForTheLogs`.
