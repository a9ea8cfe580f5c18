# R42: no page gave the heap that a ranking of groups needs

**Found by** a model that went to the documented limits, and had not written the code.

**How it showed.** A ranking of 250,000 groups with names of 250 bytes gave 413 on a heap of 640 MiB.

**Not changed.** A ranking holds every group's name and sum until its last key is read, and the 413 is the documented answer to a request that needs over a third of the heap.
The promise for 640 MiB covers the table of limits, which has no groups. [The manual](../../docs/reference/limits.md#http) now says what a group takes. Its figures are worked out from the sizes that `Listings` reserves.
