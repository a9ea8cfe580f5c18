# L101: records that were deleted from an added partition were in no total

**Found by** a model that tested the clients and connectors, and had not written them. It is a twin of [L6](L6.md).

**How it showed.** A topic grew to two partitions while its connector was down, and Kafka deleted 30 of the new one's 50 plays. The next run exited with 0.

**Cause.** Any partition without an offset began at its present first record, as in a new group.

**Fix.** A group's first member commits the first offsets of every partition, in one request. One that has none later is read from 0, so a gap shows.

**What is left.** Once Kafka has dropped all offsets of an idle group, nothing tells it from a new one.

**Cost.** Members that start together may read a few records twice. A group of 2.0.0 with several members may report as a gap what was deleted before it began, in a partition from which it never read.

**Tests.** `ConnectorIT.aPartitionThatWasAddedMeanwhileIsOwedFromItsStart`. `aNewGroupBeginsAtTheFirstRecordsAlsoOfAnotherMembersPartitions` guards against false gaps.
