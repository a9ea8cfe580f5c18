# O3065: offsets that MirrorMaker has translated pass for a deleted topic's

**Found by** a model tester of [L2901](L2901.md)'s fix. 6.0.0 does not have it.

**Promise.** A group starts at the earliest offset "unless you first set its offsets", and a gap is what "Kafka has deleted unread" (`reference/kafka.md`).

**Steps.** `send` reads 100 records. MirrorMaker 2 copies the topic to a second Kafka cluster, with `sync.group.offsets.enabled`. There, delete the first 20 records, produce 50 more, and run `send` with the same group.

**Expected and got.** It goes on at 100, and 150 are published. It says "The topic was deleted and made again", and fails with "Kafka deleted the offsets 0 to 19 before they were read". With `--refused`, or with nothing deleted, it would read the whole copy again before any new play. Nothing is lost. **Control.** 6.0.0's connector publishes 150.

**Cause.** MirrorMaker copies each commit's metadata, so it names the first cluster's topic id. `GroupOffsets.ofEarlierTopic` takes any other id for an earlier topic.

**Idea for the fix.** Put Kafka's cluster id into the mark too, and take an offset with another cluster's as one that was set by hand.

**Fix.** The mark names Kafka's cluster too, and an offset with another's is taken as one that was set by hand.

**Test.** `ProvenanceTest`.
