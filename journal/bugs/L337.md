# L337: records that compaction deleted unread were in no total

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** A topic keyed by listener was compacted while its connector was stopped. Most of 400 plays were gone, and the next run succeeded.

**Cause.** Compaction leaves holes between offsets, as transactions do, so no gap shows.

**Fix.** `send` reads the topic's `cleanup.policy` at its start, and refuses compaction. `--unique-keys` says that no two events share a key, so that none can be deleted.

**Cost.** A connector of a compacted topic needs that option. A policy that changes while it runs is seen only at its next start. A login without `DescribeConfigs` gets a note, since refusing it would stop connectors that have only a consumer's usual rights.

**Test.** `ConnectorIT.aCompactedTopicIsReadOnlyIfItsKeysAreSaidToBeUnique`.
