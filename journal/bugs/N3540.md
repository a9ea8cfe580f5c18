# N3540, H3522: one late record stopped a connector that could not write its folder

**Found by** a model tester of [L3024](L3024.md)'s fix, by reading, and by another in two runs of a connector in a read-only folder. It was never released.

**Cause.** The file of lost records was opened at the first such record. The chart's connector has a read-only root, so one listener's stray time would have stopped it at every start, and its outage would have been marked.

**Fix.** The connector checks the file's folder as it starts, before any watermark. The chart and the image give it a working folder. Step 13 of the proof now names the records that can still stop a connector, and its wait for verdicts in a rebalance.

**Cost.** A connector without a place for refusals does not start in a read-only folder. In the chart, the file goes with its pod.

**Test.** `UploaderTest.andNeitherStartsNorPassesOneIfItCannotKeepThem`.
