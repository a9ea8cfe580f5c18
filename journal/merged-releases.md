# Answering rankings from a merged release

## The problem

Every top asked every counter shard, and then worked out its regions' estimators from the day's tallies. Risers also held the node's one turn while they waited for the network.
Look-ups stopped at a fixed 250 a second and core.

All figures are single runs of `bench/run reads --seconds 20`: three nodes on one core each, 100,000 events a second, some 37,000 listed keys, 5,000 reads offered a second, and a release every 20 s.
**Other work shared those cores,** at a load average of 40 to 230 on 32 cores, and the nodes could not raise their threads' priorities. The runs warmed up for 15, 30, 40 and 45 s a case. The third began with its look-ups, on cold code, so the last row overstates what its changes gained.

| Answered a second | Tops | Risers | New tops | Groups | Look-ups |
|---|---|---|---|---|---|
| Before | 59 | 53 | 16 | 5 | 765 |
| Merged releases, their index, kept rankings, and a pace by processor time | 4,251 | 5,000 | 2,569 | 30 | 1,580 |
| Also kept estimators and catalogue rows, one worker for equal questions, and no heap reserved for pages that are not fetched | 4,876 | | 4,112 | 5,000 | 1,255 |
| Also kept rows of single keys, and later hedges on a busy node | 5,000 | 5,000 | | | 4,991 |

The changes of one row were measured only together. In the second row's profiles, estimators took 15% of a node during look-ups, the catalogue's rows 13% during new tops, and opening the catalogue and the plan's fingerprint 3% each during tops.

**Verdicts did wait under these floods.** Their p99 was 0.4 s with no readers. In the third row it was 1.4 s beside new tops and 2 s beside groups. In the last it rose from 0.2 to 0.6 s. Whether priorities and cores of their own remove that is not measured.

## Options

| Option | Verdict |
|---|---|
| Keep only whole answers | It does nothing for a question that is new, and most labels' questions are. It remains as the top layer. |
| Merge every release on every node | A release of a million rows takes seconds to merge, which a lone top must not pay. So merging follows demand, and the largest rows come first. |
| Keep each row's reading | About 460 bytes in several objects, which would reach the old generation every minute. Rows stay packed, and only the estimators are kept. |
| An inverted index for each column, and one for words | One bit-sliced signature file serves fields, details, scopes and parts of words, in 64 bytes a row. The filter checks each candidate, so the scope is still enforced in one place. |
| One node of each cell merges for the others | Not built. Each node that analysts keep asking merges for itself. |

Only the chosen options were built.

## What is left

- Look-ups that all name different keys were not measured alone. Their profile is flat: the request's own thread, a seek in every run, and the hand-overs between threads.
- [Floods still delay verdicts](bugs/H112.md).
- Rankings over several days are kept only as whole answers.

## Every route, once

`bench/run interfaces` on nine cores of a 2.8 GHz Intel Xeon at a load of about 200. These are medians. None of them was profiled or improved.

| Case | Time |
|---|---|
| `send` of one event; of a million | 6.2 s; 11.2 s |
| `get` | 0.9 s |
| Posting one event; 10,000 | 14 to 15 ms; 31 to 54 ms |
| A look-up of one key; of 100; of 100,000 | 24 ms; 59 ms; 6.7 s |
| One key's series | 146 ms |
| A new node's first top; a top of 10,000 | 4.7 s; 0.6 s |
| A million rows as NDJSON; CSV; Parquet | 12.4 s; 9.0 s; 8.7 s |
| Status, verdicts, privacy and metrics | Under 7 ms each |

`send` of one event stands out, at seven times a `get`.
