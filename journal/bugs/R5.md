# R5: a stuck shard stopped a live `send`

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** With events that came a few at a time, `send` stopped reading after about 1,930.

**Cause.** Each flush was charged as a full batch.

**Fix.** A batch is charged for what it holds, and shrinks as its verdicts come.

**Cost.** None beyond L1's.

**Tests.** `UploaderTest.eventsThatComeOneAtATimeAreNotHeldUpByAStuckShard`.
