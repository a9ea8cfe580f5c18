# R26: a heap of 640 MiB refused grouped look-ups within the limits

**Found by** a model that tested the clients and limits and had not written them.

**How it showed.** 250,000 keys of 104 bytes, each its own group, gave 413 in counts, movers and series.

**Cause.** Each group held its labels as strings, and the body stayed reserved twice after its blocks were joined.

**Fix.** A group's labels are one array of UTF-8. The read reuses the room of the body's blocks.

**Cost.** Labels are decoded again for each row.

**Test.** `LargeReadIT.alsoWithAGroupForEach`.
