# L210: a store that was one release behind gave back nothing of a lost shard

**Found by** a model that tested backups and the object store, and had not written them.

**How it showed.** Three of seven nodes died with every copy of a counter shard, while the store lacked the last release. `restore` left the day out with exit 0, and all its minutes gave 503. After `give-up`, the shard's logs were deleted from the store.

**Cause.** A day has one last release, and a file serves only if it reaches that. A restore took no earlier one. A closed checkpoint without the shard was taken as a reason to delete all logs.

**Fix.** A restore cuts the day back to the store's checkpoint if the store has a shard, read back, that no node can have, and the surviving archives confirm the checkpoint. The logs stay until a checkpoint has every shard. See [the design](../last-copy.md).

**Cost.** The minutes that are cut off give 503 in the surviving shards too, so more than 10 need `--day`. The dead nodes must be draining. If one returns before it is removed, those minutes [come back](L29.md).

**Tests.** `StoreOrdersTest`, `ObjectStoreIT.aStoreThatIsOneReleaseBehindGivesBackTheRestOfALostShard`.
