# L50: a written-off copy came back, and acknowledged events that never counted

**Found by** a model that tested the core under faults and had not written it. It is a twin of [L19](L19.md).

**How it showed.** Two nodes of five were cut off, and their shards declared lost and rebuilt. As one's links healed, the planner moved a shard back to it, and the first view that it saw gave it that shard.
It kept its old copy, which still led beside the other node's. Three runs lost 44, 310 and 60 events, and the move never ended.

**Cause.** The view forgot the order once the shard was whole, so a node that missed those views never learnt of it. Counters and relays could miss it in the same way.

**Fix.** A shard keeps the serial of its last rescue for good. A node without a receipt for it deletes its copy before it opens one, and before its lease is renewed.

**Cost.** None.

**Test.** `LedgerServiceTest.copiesThatSleptThroughARescueDoNotComeBack`.
