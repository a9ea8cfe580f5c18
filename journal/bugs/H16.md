# H16: disks stayed full of published rows

**Found by** a model that tested the cluster under strain, and had not written it.

**How it showed.** Rows filled the disks while a release was withheld. After it was published, 312 MiB of a 400 MiB disk were still rows, and events got `retry`.

**Cause.** The last snapshot kept links to the trimmed files. The next was due only after more log, and a disk at its reserve takes none.

**Fix.** A copy asks for a snapshot when the trimmed rows in its last one exceed its listeners' size and four times its outbox. Storing copies fetch that one, as after an erasure.

**What is left.** Disks still fill while a release is withheld: those rows are acknowledged, and exist nowhere else.

**Cost.** One more snapshot after a backlog.

**Test.** `LedgerServiceTest.aBacklogOfRowsLeavesTheSnapshotOnceItIsPublished`.
