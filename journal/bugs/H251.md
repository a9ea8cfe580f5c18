# H251: slow readers of the stream starved the others

**Found by** a model that tested 4.0.0 under heavy reads, and had not written them.

**How it showed.** Eight readers took 40,000 rows at 100 KB a second. A ninth, prompt one got heartbeats, and no row in 45 s.

**Cause.** Each stream held 12 MiB of its lane while it waited for its socket. Downloads did the same, so that other large reads got 429.

**Fix.** Once an answer has waited 250 ms for its reader, and another request waits for memory, it drops its pages and gives its heap back. It goes on after its last key in pages of 768 rows, which need no claim.
Thin pages for all would multiply the calls to the counters, and spooling would need a release's size on the disk for each reader.

**Cost.** Such a reader stays on thin pages until that release ends. A Parquet download keeps its heap, since the format gathers rows.

**Test.** `CrowdedNodeIT.readersWhoTakeNothingLeaveRoomForAPromptOne`.
