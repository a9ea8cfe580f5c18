# H4: a restart beside a hung disk stopped a shard for good

Found by a model that tested replication and had not written it.

**How it showed.** n3's disk hung, and it was never left out. At n1's restart 70 s later, n3's vote blocked, later requests piled up behind it, and it fell silent just when n1's gate needed its answer.

**Cause.** A member counted as working if it answered. And the question that the gate asks shared a limit with requests that need the disk.

**Fix.** A replica says that it is stuck once a round of its log's writes has taken 8.4 s, or all its requests are blocked. It then counts as silent, for leaving out and for a stopping node's shrink. The gate's question has a limit of its own.

**Cost.** None was seen. The node answers, so it is left out only after 42 s more.

**Test.** `DamageTest.aFollowerWhoseDiskHangsIsLeftOut`.
