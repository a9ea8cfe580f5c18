# R58: a running export committed aborted rows after Kafka lost the abort

**Found by** a model that tested the fix of [R51](R51.md), and had not written it.

**How it showed.** A release's stream broke after 15 of 30 rows, and the export aborted. A lone broker was then killed, and lost the abort. The next commit included the 15 rows, so a `read_committed` reader got them twice.

**Cause.** `LogEnds` counted the offset that a commit takes, but not an abort's. A record that got the lost abort's offset looked like any other.

**Fix.** Commits and aborts both go through `LogEnds`, which counts an offset in each partition where the transaction had a record. The export waits for its records to be stored before it aborts, so that it knows those partitions.
When it notices the loss it aborts again, which covers the old rows too, checks the topic's end and sends the release anew.

**Cost.** The rows of a broken release that were still in the producer's buffer are now sent before the abort.

**Test.** `LogEndsTest.aLostAbortIsNoticed` fails if an abort is not counted. In one run of the finder's script the export noticed the loss and went on, and all 90 rows were there once. Its control noticed nothing, and had the same rows.
