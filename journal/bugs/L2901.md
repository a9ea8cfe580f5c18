# L2901: the connector went on at a deleted topic's offsets

**Found by** a model tester of 6.0.0, on Kafka 4.4.

**How it showed.** A topic was made again just after its group's coordinator had crashed, so the group kept its offsets. `send` counted 30 of the new topic's 80 events, and exited with 0.

**Cause.** A committed offset did not say which topic it was of. The bookmark did, but it was read only where offsets were missing, and was overwritten at the start.

**Fix.** Each commit's metadata names the topic's id. A newly assigned partition is paused until `GroupOffsets.checkAssigned` has compared that, and starts over if it is another's. For a commit of an earlier release the bookmark is asked.
An offset that was set by hand is taken as it is meant. The id stands before the rest of the metadata, so a member on 6.0.0 still knows the commit for a connector's, and at worst reports a gap too large.

**Cost.** Two more requests to Kafka at each rebalance.

**Test.** `CommitReasonsTest`'s model now lets offsets outlive their topic, and failed before at seed 28. The script and its control pass.
