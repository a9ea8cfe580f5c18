# H1112: the more was offered, the less got through

**Found by** a model that ran 258 one-core servers. Offered 15, 20 and 40 million events a second, they finished whole batches at 12.1, 7.8 and about 5 million.

**Cause.** A client frees its memory shard by shard, so the fast shards took all that was offered, and ran minutes ahead. About ten slow machines had to copy and count those
events, which left their own shards a third of the usual time for judging. Every batch waits for those shards.

**Fix.** While a shard answers but loses ground, the client keeps the other shards within 2 s of it (`Headway`). Released clients still run ahead.
[overload.md](../overload.md#uneven-nodes) has the options and the runs.

**Cost.** One slow shard now delays all of a producer's events, where only its own were late. Callers that wait for whole batches waited for it anyway.

**Test.** `DispatcherTest.fastShardsStayWithinSecondsOfOneThatIsOverloaded`, and the four tests after it for the shards that must hold up nobody.
