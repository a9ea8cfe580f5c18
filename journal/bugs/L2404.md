# L2404: without topic ids, a member that started hid a new topic from the others

**Found by** a model tester of 6.0.0, on Kafka 2.7.2.

**How it showed.** One connector was paused while the topic was made again and the other was restarted. 110 of 160 events were counted, without a word.

**Cause.** Without ids, lost offsets are the only sign of a new topic. A member that found its own missing committed first offsets for all partitions, which removed that sign for the others.

**Fix.** Without ids, a member of a group that has a bookmark begins only its own partitions. A new group still begins all at once, or a second member would take its partitions for added ones and report gaps.
Comparing the group's offset with the member's last commit was the other way, but both can be 0.

**Test.** `CommitReasonsTest.withoutTopicIdsAMemberThatStartsDoesNotHideANewTopicFromAnother` failed before. The script and its control pass.
