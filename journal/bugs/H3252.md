# H3252: one slow leader held 258 servers to a third of their rate for four minutes

**Found by** a model's [run on 258 servers](../scale-7.md#rising-load), once, at e4907f37. **It is open, and has no test.**

**How it showed.** A server was saturated at a load that left the median one 57% idle. From a zone's cut on, goodput was about 5 million a second. Its lead was shifted 3 min 10 s after the zone's return, though 25 others had been shifted by then.

**Cause.** Not traced. Its shard's third copy was being replaced for over two of those minutes, and shifts touch only shards that are whole. Whether 6.0.0 would have done better on those machines is not known.
