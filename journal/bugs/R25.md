# R25: movers refused keys within the limit

**Found by** a model that tested the clients and reads, and had not written them.

**How it showed.** Movers of 250,000 keys in one region, within one day, got 413, which blamed "too many groups".

**Cause.** All keys went to the counters in one question, and with the estimates' earlier minutes that passed its limit of 2 million values.

**Fix.** That of [S1](S1.md): a piece is far below that limit. The finder's script passes.

**Test.** `LargeReadTest` bounds the size of a question. No test repeats this very request.
