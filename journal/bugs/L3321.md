# L3321: one punctual record lets the connector commit past thousands of early ones

**Found by** a model that had not written the code.

**Promise.** "`send` fails, and commits nothing more, where going on would lose records: … 100 records in a row are `early`" (`reference/kafka.md`). The known issue L3024 also excepts "100 in a row".

**How it showed.** A topic of one partition has one punctual record, and then 3,000 in a row that are six minutes ahead. A producer whose clock jumps does that. `send --kafka --until-end`, without `--refused`, commits offset 3,001 and exits with 0. It advises sending them later. Ten minutes later a second run reads nothing, and the published count is 0. It showed 2 of 2 times.

**Control.** Without the punctual record, the first run fails at offset 0, and the second counts all 3,000.

**Cause.** `Uploader.checkTimes` looks at a batch's totals. One other verdict anywhere in a batch of up to 4,096 sets the run to 0. By the code, it also adds the batches up in the order of their verdicts, not of their records, and across partitions. So a partition whose records are all early is never noticed beside a sound one.

**Idea for the fix.** Count the run record by record and for each source (partition), in `account`, which runs in the input's order.

**Script.** `L3321-connector-passes-a-run-of-early-records.py`, one minute.

**Fixed in part,** with [L3024](L3024.md). Every record that is passed uncounted is now kept in the refusals' file, so none is lost. The connector still does not stop at such a run, so the script still fails, and the counts lack those records until they are sent again.
