# H5: one hung disk made all others keep published rows

**Found by** a model that tested replication under disk faults, and had not written it.

**How it showed.** One node's disk hung while the node ran on. The others' outboxes grew by every minute's rows, to 295 MiB after 15 releases.

**Cause.** Rows stay until every counter copy without trouble has saved them. A checkpoint that never returns reports no trouble, and a node that reports was never gone.

**Fix.** Each node writes and syncs one byte every 5 s (`DiskProbe`). One that has completed no such write for 60 s counts as gone. For other causes, such as a cut link, a copy that
has saved nothing for five minutes behind the releases is no longer waited for (`Stragglers`). Two other copies must still have the rows on disk.

**Cost.** That one write. A copy that was passed over fetches a peer's checkpoint.

**Tests.** `FailingNodeTest` and `DiskProbeTest`.
