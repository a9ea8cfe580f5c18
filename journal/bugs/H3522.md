# H3522: one late record stops the Helm chart's connector for good

**Found by** a model that had not written the code, in a test of [L3024](L3024.md)'s fix.

**Promise.** One phone's stray time must not stop everybody's counts (L3024.md, which calls that a breach of the proof's assumption). The connector "runs if `kafka.brokers` is set" (`guides/kubernetes.md`).

**How it showed.** The chart's connector has no `--refused` by default, and `readOnlyRootFilesystem: true`. The image has no `WORKDIR` and runs as user 10001, so its working folder is `/`, which it cannot write under `docker run` either. A systemd service starts in `/` too.
A connector in a read-only folder started without a word, and sent 100 records. Then one record was two days old. It exited with 1: "hushcount-refused.ndjson cannot be opened". The offset stays before that record, so no restart gets past it, and the backlog turns late at midnight. That was so in 2 of 2 runs. The chart itself was only read.

**Control.** In a folder that can be written, it goes on.

**Cause.** `LostRecords` opens its file in the working folder, and only at the first lost record. The chart and the image were not changed with it. The changelog's advice does not reach a new user of the chart.

**Idea for the fix.** Give the chart's connector a place: require `--refused-topic`, or a volume as `workingDir` (an `emptyDir` loses the records with the pod). Give the image a `WORKDIR` that it owns. Check at the start that the file could be made, so that a deploy fails and no listener decides when.

**Script.** `H3522-charts-connector-stops-at-one-late-record.py`.

**Since then.** The connector checks the folder as it starts, and the chart's works in `/tmp`. The script passes. The chart's kept records still go with the pod.

**Fixed** with [N3540](N3540.md), which is the same fault. The script passes.
