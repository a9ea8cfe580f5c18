# H2650: listeners a tenth beyond the memory stopped nine tenths of the events

**Found by** a model's study of 6.0.0 on nine real servers.

**How it showed.** With a tenth more led than fitted, 620,000 events a second fell to 23,000, and leads went round although every node was short.

**Cause.** Each round opened whole slots again, however few events they had. And a node whose slots overshot for a moment called itself full, and gave away all its leads.

**Fix.** What fits stays open, and a round reads [excerpts](../excerpts.md) of the rest. Slots no longer make a node full.

**What is left.** On nine real servers a third over kept only about a sixth of the rate, where the aim is a fifth at a half over. No test shows that, since it is a matter of speed.

**Cost.** A short shard's seal waits for the excerpts of the round before it. Its node makes more checkpoints, and reads up to all closed slots' files for each round.

**Tests.** `ShortMemoryTest`, `ShardFilesTest.anExcerptReadsAFewBlocksOfItsImage`, `SealOrderTest`, `CapacityTest.soDoSlotsThatAreFarOver`, and `ShortageTest` in the simulation.
`JudgingTest` and every check of `History` compare excerpts with a reference.
