# H1052: a power cut soon after the first start left nodes without their own files

**Found by** [a day's run through real power losses](../scale-6.md).

**How it showed.** No node of nine started again. `node.json` and the certificates were empty.

**Cause.** The folders had been put there by `cp`, which syncs nothing, and the node only read those files. Linux would have written them within about half a minute, but the test's disk keeps only what was synced. No counted event was at risk: the nodes went on once the files were copied again.

**Fix.** A node syncs them as it starts.

**Test.** `CopiedFilesTest`.
