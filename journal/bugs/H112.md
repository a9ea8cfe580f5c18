# H112: many reads delay verdicts, and one ranking waited for a merge (half open)

**How it showed.** Beside 5,000 reads a second, one-core nodes on a busy machine answered events up to 2 s late. And with a million listed rows, one top in a series took 8.4 s where the others took 0.3 s.

**Cause of the second.** The ranking that made a node merge the whole release waited for that merge and its index, although the counters could have answered it.

**Fix.** Such a ranking starts the merge and asks the counters. So do the next seven. Later ones wait, because a flood that all went to the counters would starve the merge that is to relieve them.

**Changes against the first.** The shares are from profiles. The other causes were found by reading.

| Cause | Change |
|---|---|
| After each release, the rankings that passed the merge made the counters scan at the verdicts' priority: up to 14% of a node, with the merges' own scans. | In a flood none passes. |
| Reads asked the controller for the latest release, round after round, at the highest priority. The connections' thread had 8 to 10%. | The reads of a flood start together every 8 ms, and share a round. |
| A hundred readers' threads could run at once for 400 ms. | The burst is 40 ms. |
| All who had waited for a merge wrote their rankings at once. | They take short turns. |
| A large read was charged at most 2 ms. | On one core, `Turns` rests as long as large reads have worked. So a lone download there can take up to twice as long. |

**Measured.** One run each of `bench/run reads`, without priorities. The changes were not measured apart. **The machine's load was about 190 in the old build's run and 110 in the new one's, so the gain is not established.**

| Before; after | Answered a second | Verdicts' p99, ms | The release, ms |
|---|---|---|---|
| One look-up a second | | 345; 205 | 491; 301 |
| Tops | 3,821; 3,877 | 555; 535 | 1,019; 1,175 |
| Risers | 2,828; 3,630 | 1,535; 919 | 1,031; 631 |
| Look-ups | 1,862; 3,024 | 3,919; 319 | 1,751; 421 |

**After 4.0.0.** Floods still delayed verdicts. In a run with priorities, at a load of 220, they fell 20 s behind beside look-ups. Reads got their half of a core even when ingest needed more than the rest.
They now get an eighth, for 10 s after a ledger that the node leads has given no prompt verdict for a second. Its effect on the waits has not been measured.

**Tests.** `ChartsTest`, `ReadPaceTest` and `TurnsTest`. Only the benchmark shows the waits.

**In 7.0.0** this is still open. The counters' scans and large look-ups rank with the verdicts, and no share of the processor holds them back. A run of the benchmark on a machine with a load of over 400 did not get its nodes started.
