# R51: an export left a gap after Kafka lost its last release

**Found by** a model that tested the connectors and had not written them. Another found that the first fix left two cases, and a third that the second fix had bugs of its own.

**How it showed.** A lone broker came back without the last release that it had acknowledged, and the markers went from 05:01 to 05:03:
after an outage of 140 s; after one of 15 s, of which the export saw nothing; and across a restart of the export, in the second of two partitions.

**Cause.** The export read the topic's last marker only at its start and after an error, did not compare it with what it had sent, and took the first partition's for all.

**A repair that was taken out.** The second fix sent each partition what it lacked. It committed rows twice: 8 when one partition was emptied and another cut;
16 when one had lost a commit and another two releases; and 6, with 10 missing, when a partition had been added and the producer had dealt a release by the old number.
The topic does not say where a lost row was, so no repair from it is exact.

**Fix.** Before each commit the export checks that no record got an offset that another had (`LogEnds`). If one did, it aborts. Then, as after an outage and at its start,
it reads every partition's end (`TopicTail`). If they differ, or a transaction is still open, it writes nothing, names the partitions and asks for a new topic.
If all have lost the same whole releases, a running export fails and the next run sends them again. A header on each marker gives the number of partitions, which tells an emptied one from an added one.

**Two cases that looked sound.** Retention deletes a partition's markers but keeps its end offset. So each marker has a second header with the offset that every partition has reached, and a shorter partition has lost records. That header grows with the square of the partitions: about 0.1 MB a release for 120, by estimate.
The markers of 2.0.0 have neither header, and an emptied partition after them cannot be told from an added one. The export now stops there, and `--resume-at` is the operator's word that it was added.
`TopicExportIT.aLossIsNoticedInAPartitionWhoseMarkersHaveExpired`, `aSoundPartitionWhoseMarkersHaveExpiredStopsNothing` and `anEmptiedPartitionIsNoticedAfterAFormerVersionsMarkers` test them.

**Cost.** A topic whose partitions end differently, or that has lost a commit, has to be replaced. A start reads the end of every partition: with 120 it took 65 s, and takes 6 s now that a fetch waits 10 ms and not 500.

**Tests.** `TopicExportIT.itStopsIfKafkaComesBackWithoutWhatItHadAcknowledged`, `aReleaseThatOnePartitionLosesUnnoticedStopsItAndTheNextRun`,
`aLostCommitIsNotBroughtToLightWhereAnotherPartitionHasLostMore` and `anEmptiedPartitionIsNotTakenForAnAddedOne`. The last three replace those that asked for the repair.
`aLostCommitAloneStopsTheNextRun` and `releasesThatEveryPartitionHasLostAreSentAgainRowForRow` check the rest.
