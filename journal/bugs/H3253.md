# H3253: 258 servers had not recovered three minutes after a kill of all

**Found by** a model's [run on 258 servers](../scale-7.md#where-the-time-goes), once, at e4907f37. **It is open, and has no test.** Counts were right.

**How it showed.** Verdicts came after 82 s, but the cluster took 3.0 of 4.5 million events a second until the load ended. The next release came after 242 s, where 6.0.0 had taken 151 with less state.

**Cause.** Not traced. One node had taken a second lead during the start, had no idle time, and answered `busy`. Counters now load after a node's leads, which may be why the release was later.
