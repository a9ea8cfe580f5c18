# L1075: without topic ids, a topic that was made again lost records

**Cause.** Brokers before Kafka 2.8 give topics no ids. A running connector went on at the old topic's offsets, and passed over the new one's first records. It only [warned](older-brokers.md) as it started.

**Fix.** Kafka deletes a topic's committed offsets with it (`KafkaApis` calls `handleDeletedPartitions`). So without ids, the connector asks for its offsets before each commit, and while it is idle.
Where they are gone, it begins as after a restart, with the first record that Kafka has. The cluster drops the duplicates if it was the same topic after all.
To refuse such brokers would have stopped connectors that work.

**What stays open.** Records that the new topic has deleted before they were read are not reported as a gap, as far as the old topic had been read. After a restart no fix exists: a topic whose group has expired and
whose first 5 of 100 read records were deleted looks the same as a new one that has lost its first 5. The change also goes unseen if it falls wholly between the look and the commit, or on a broker that keeps the offsets.

**Tests.** `CommitReasonsTest.withoutTopicIdsNoRecordThatIsStillThereIsPassedOver` failed before, and `withoutTopicIdsWhatANewTopicHasDeletedIsReportedToo` is the expected failure. No broker before 2.8 was run.
With the ids hidden in the connector, two of `ConnectorIT`'s cases of a new topic passed once on a real broker. A third did not: `--until-end` waits for the old end if a shorter topic replaces it before the connector has its partitions. That loses nothing, and is not fixed.

## In 7.0.0

Without an id, the bookmark no longer vouches for anything. Where a group has lost its offsets, all that the partition has deleted is taken for a gap, with a note that says why. So `send` fails where it cannot know, and `--refused` lets it go on.
That costs a false gap after offsets have merely expired on such brokers. `--until-end` takes the ends again whenever it begins partitions there.
`CommitReasonsTest.soItIsWithoutTopicIds` is the former expected failure, and passes. So do the script and its control.

On such a broker, offsets that outlived their topic ([L2901](L2901.md)'s trigger) were still trusted. Now each commit there names the offset and checksum of a record that was read. `Landmarks` reads it again at each assignment and before each commit, and begins the partition anew if it has changed.
That costs a fetch for each partition and second, on those brokers alone. If Kafka has deleted the record, nothing can tell: the gap is then reported from the old offset on, and not at all if the new topic begins exactly there.
`withoutTopicIdsAnOffsetThatOutlivesItsTopicIsNotTrusted` is the former expected failure.
