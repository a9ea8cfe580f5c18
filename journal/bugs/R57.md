# R57: an export sent a release's rows twice after a power cut during its commit

**Found by** a model that tested the fix of [R51](R51.md), and had not written it.

**How it showed.** A lone broker was killed. Its transaction log kept the decision to commit, and each partition kept the release's rows but lost its marker. Kafka finished the commit at its start.
The next export went on from that release and exited with 0, and a `read_committed` reader got all 30 rows twice.

**Cause.** `TopicTail` compared the partitions' last markers, which agreed, and ignored committed rows after them.

**Fix.** A committed row after a partition's last marker, or in a partition without one, is a loss. The export writes nothing, names the partition and asks for a new topic.
Every version commits a marker after its rows, and expiry deletes the oldest records first, so a sound topic has no such row. Aborted rows are never read, and records that do not look like rows are ignored.

**Cost.** Such a topic has to be replaced. The rows that lack their marker stay in it.

**Tests.** `TopicTailTest.committedRowsAfterTheLastMarkerAreALoss` and `soAreThoseOfATopicsFirstRelease` fail with the check switched off. Three more cases there check that sound topics pass.
The finder's script got the refusal and no duplicate with one partition, with two, and with a running export, once each. Its control went on with every row once, as did an export to a topic that 2.0.0 had written.
