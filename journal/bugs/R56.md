# R56: an export that was taken over during its start called a sound topic damaged

**Found by** a model that tested the last fix of [R51](R51.md), and had not written it. That fix brought it.

**How it showed.** An export was paused while it read the ends of 40 partitions, and a second one committed a release. The first then failed, as it should, but said that Kafka had lost a partition's end, and asked for a new topic.
The next run went on, with no gap or duplicate. An export that met another producer's open transaction, as after a kill and a change of `transactional.id`, said the same.

**Cause.** `TopicTail` reads the partitions in turn, and took every difference between them, and every open transaction, for a loss.

**Fix.** It notes the ends of the logs again after reading. If the partitions differ and an end has moved, it says that another producer wrote. It speaks of a lost end only if nothing moved, and a partition is behind with no transaction open.
An open transaction looks the same as a lost commit, so it names both causes, and says to run again after the transaction's timeout. It refuses the same topics as before.
Ignoring the markers beyond the first ends would not have been enough, as those ends are not noted at one moment either.

**Cost.** One more request for offsets at a start and after an outage. A lost commit is known for one only once that timeout has passed.

**Tests.** `TopicTailTest.aReleaseThatASecondExportCommitsMeanwhileIsNotCalledALoss` and `TopicExportIT.anotherProducersOpenTransactionIsNotCalledALoss`. Both fail with the two distinctions switched off.
The finder's script gave the new message in 2 of 2 runs, its control no refusal, and the topic ended with all of its 30,200 rows once.
