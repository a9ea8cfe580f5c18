# R28: tops of very long keys took minutes

**Found by** a model that tested the clients and limits and had not written them.

**How it showed.** With 10,000 listed keys of 8 KiB on a heap of 640 MiB, a top of 100 took 15 s, and eight at once got no answer in 90 s.

**Cause.** A shard's answer has 64 bytes for each row that was asked for, so it held one row, and a round gained about one. The release was larger than its
cache, so each round worked it out anew.

**Fix.** Later rounds leave room for keys as long as the last one, up to a download's page. The same top took 0.6 s, and eight at once about 3 s.

**Left.** A download of such a release still works it out for each page: 9 s for one, and 53 s for eight at once. By the code, with hundreds of shards a page
holds only one such row of each.

**Test.** `WideReadTest.aTopOfLongKeysTakesTwoRounds`.
