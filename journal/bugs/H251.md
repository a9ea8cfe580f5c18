# H251: slow readers of the stream starved the others

**Found by** a model that tested 4.0.0 under heavy reads, and had not written them.

**How it showed.** Eight readers took 40,000 rows at 100 KB a second. A ninth, prompt one got heartbeats, and no row in 45 s.

**Cause.** Each stream held 12 MiB of its lane while it waited for its socket. Downloads did the same, so that other large reads got 429.

**Fix.** Once an answer has waited 250 ms for its reader, and another request waits for memory, it drops its pages and gives its heap back. It goes on after its last key, and keeps each further page compressed, which needs no claim.
Thin pages were tried first ([H528](H528.md)). Spooling would need room on the disk for each reader.

**Cost.** Until that release ends, such a reader's next page is no longer fetched ahead. A Parquet download keeps its heap, since the format gathers rows.

**Test.** `CrowdedNodeIT.readersWhoTakeNothingLeaveRoomForAPromptOne`.
