# L25: a minute was published before any counter had it on disk

**Found by** reading. A model that tested the operator's tools then showed it, with worse effects: see [L29](L29.md).

**How it showed.** After a power cut in the seconds before the checkpoint, a ledger that had lost its majority took the newest releases with it.

**Cause.** A counter's log takes nothing back, so counters saved only published minutes.

**Fix.** A release has two steps. The controller logs the digests as *agreed*, the counters save up to them, and it publishes once two copies of every shard report that.
An abandonment drops an agreed minute, which nobody has seen. A ledger's survivor must have it, since a counter may have saved it.
A twin: a move ended, and the old copy was deleted, when the newcomer had the releases only in memory.

**Cost.** A checkpoint and a second entry of the controller are in each release's lag. Three nodes on a test clock, with 1,000 keys, on a busy machine: from the end of a minute until `latest` showed it,
the median of 50 minutes rose from 104 to 161 ms. On the real clock, with 100,000 changed keys a minute, that of six releases rose from 0.09 to 0.19 s. It grows with a minute's changed keys, and was not measured at full size.
If two copies of a shard cannot write, releases are withheld at once.

**Tests.** `SavedReleaseTest`. Three real nodes were also killed just after a release, and every ledger was deleted: after `abandon-day` the release read the same, where it had given 404.
