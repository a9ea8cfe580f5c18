# N211: expired days stayed in a versioned bucket

**Found by** a model that tested backups and the object store, and had not written them.

**How it showed.** The guide recommends versioning. 50 versions of an expired day stayed, with its sealed secret.

**Cause.** A deletion without a version only hides the object.

**Fix.** An expired day's versions are deleted too. `status` reports a refusal.

**Cost.** The keys must be allowed to list and delete versions.

**Tests.** `ObjectStoreIT.oldDaysLeaveTheNodesAndReadTheSame`.
