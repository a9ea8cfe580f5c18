# L103: records that were deleted from a topic that was made again were in no total

**Found by** a model that tested the connectors and had not written them. It is a twin of [L100](L100.md) and [L101](L101.md). The other two cases were found by reading.

**How it showed.** A connector was paused, its topic was made again, and Kafka deleted 30 of the new one's 50 plays. It counted 20, reported nothing and ran on.

**Cause.** A new topic was read from its present first record. So was one that a member was given after it had noticed the change, and a log that was cut back to before its first record.

**Fix.** A new topic is read from 0, and a cut log from the cut, so that a gap shows. The topic's id is checked before a missing or invalid offset is mended, or the old topic's offset could report the gap twice.

**While no member ran.** Kafka drops a group's offsets with the topic. The cluster's bookmark ([G3](G3.md)) has the old topic's id, so the group is owed the new one from 0. `soIsWhatIsDeletedFromOneThatWasMadeAgainWhileNoMemberRan` tests it.

**Cost.** A member that notices the change late may report as a gap what another has read, and Kafka has deleted since.

**Tests.** `ConnectorIT.whatIsDeletedUnreadFromATopicThatWasMadeAgainStopsItAndIsReportedByTheNextRun` and `aMemberWithoutPartitionsIsOwedATopicThatWasMadeAgainFromItsStart`. No test hits the cut log, which takes an unclean election.
