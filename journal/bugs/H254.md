# H254: a zone's return stalls a shard

**Found by** a model's runs on many servers. **It is open, and has no test.** Its first report is lost, and the known issues kept only its effect.

**How it shows.** A third of 258 one-core servers is cut off for 35 s, at 8 million events a second. A probe then waits for its slowest shard.

| Build; each ran once | At the cut | At the return |
|---|---|---|
| 6.0.0 | | 14.5 s |
| e4907f37 | 25 s | 18 s |
| With [the rule for slow leaders](../slow-leaders.md#on-258-servers) | 9.4 s | 13 s |

**Cause.** The second run's figures were those of [one slow leader](H3252.md). The third's were not traced. At the return a third of all copies catch up at once, on nodes that have little idle time, and `status` showed up to ten shards without a leader 20 s after it.
There was no time for more. A test would have to show that load, which the simulation's costs do not.
