# S20: planning the next day's known keys ended each controller leader in turn

**Found by** a model that went to the documented limits, and had not written the code.

**How it showed.** With 8 key fields, 7 rollups and 140,000 listed keys in each, on heaps of 640 MiB, all three nodes ran out of memory within 160 s of 23:00.

**Cause.** The fix of [S3](S3.md) bounded each key's listed rows by their characters. A row of many short fields is mostly objects, and eight keys had eight such bounds.

**Fix.** All keys' rows share one room of 156 MB, which is what one full set could take before. A row is weighed with its objects, and the key that holds most gives up its smallest row. The bound still depends on public values only.

**Cost.** Beyond about 350,000 listed keys in all, the smallest of them are not known keys on the next day.

**Test.** `KnownKeysTest.theMainKeyAndTheRollupsShareOneRoomAndTheSmallOnesKeepAll`.
