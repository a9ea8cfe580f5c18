# L250: a new folder might never be synced

**Found by** a model that read 4.0.0, and had not written it. It was never seen.

**Cause.** A folder that existed was taken for durable, though its maker might have been killed before the sync.

**Fix.** Such a folder is still empty, so an empty one is synced again.

**Cost.** One more sync whenever an empty folder is asked for.

**Btrfs.** The same reader expected a full disk to fault a counter's mapped scratch file. On a full Btrfs image, the first store into it threw `InternalError`. A counter's copy catches that and goes back to its checkpoint, as on any full disk, so only the comment was wrong.

**Test.** `DirectoriesTest`.
