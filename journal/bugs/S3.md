# S3: a small catalogue put every node in a crash loop at midnight

**Found by** a model that took the documented limits to their ends and had not written the code.


**How it showed.** 1,500 releases with ids of 800 bytes, in 180 regions and on 180 devices, made a million known keys. At midnight every node ran out of heap, and again after each restart.

**Cause.** The sets were bounded in keys and not in bytes, and each counter copied its keys to the heap for the whole day.

**Fix.** A counter keeps 8 bytes for each known key, and reads the key from the file when it needs it. That also serves a day that is already planned. The planner had the same fault, and now bounds each set's
text and the file's size. Those bounds depend on public values only.

**Cost.** With ids of over 100 characters a day can have fewer known keys.

**Tests.** `KnownKeysFileTest.aShardsKeysStayInTheFile`, and `KnownKeysTest.ofMoreLongKeysThanASetHasRoomForTheLargestAreKept`.
