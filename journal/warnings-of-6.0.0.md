# The warnings of 6.0.0's manual

A reader of that manual listed 32 warnings (D1 to D32) that may mean a wrong result, a loss or a leak under the defaults. Each was either mended, or has no safe default. Models did the reading and the judging.
[The warnings of recovery](warnings-of-recovery.md) has D4 to D8, D22 and D23.

| Id | The warning | Verdict |
|---|---|---|
| D1 | There is no store and no backup by default. | A store needs a bucket and its keys, which no default can supply. [Receipts](receipts.md) now show a rollback without one. Nothing can keep data through the loss of every disk. |
| D10 | A key that a crowd loops has a narrow interval far below the truth. | Mended for crowds of some hundreds, by [refused listeners](refused-listeners.md). Smaller ones are open, as A14. That also restores most of W13. |
| D11 | An id such as `77.0` counts under another key, or as another listener. | Mended for listeners, where it spent a second budget: the event is `invalid`. CSV that shows a dump's escapes is refused. A track in JSON stays as written, since `2.0` can be a real id there and nothing was rounded on the way. |
| D12 | A first day's caps can refuse most events. | Not mended. The estimates add those refusals back, or are withheld, and the second day's caps fit. |
| D13 | Noise lists an unplayed release, marked only `unconfirmed`. | Not changed. The row's interval is as wide as its noise, and tops leave it out. Hiding it would hide every real release's first rows too. |
| D14 | Sums of a `top` are too low, and a sum by region leaves out unlisted ones. | The second is marked `listed_only`. The first is a reader's own sum of a ranking. |
| D15 | With `--since`, `count` covers only the last day. A misspelt key reads as noise. | Not changed. Released clients read those columns, and an unplayed key must look like a rare one. |
| D16 | Outside its watch a track's change is 0. Across midnight its listeners count twice. | Not mended. `watched_minutes` is 0 beside the first, and `change_low` allows for the second. |
| D17 | `Ada, Bo` is one artist, and namesakes are merged. | Mended. Many such cells are refused if a part also stands alone, and a look-up refuses [namesakes](bugs/A2950.md). A few such cells stay names, since `Tyler, The Creator` is one. Two artists of one name without ids are the same bytes as one. |
| D18 | Risers' largest changes are too high. An estimate can swing more than its count. | The first holds for any ranking of noisy figures, and `movers` allows for it. The second is open, as T3. |
| D19 | Prices give other keys more noise. | No wrong result: each interval has that noise. Prices are at most 2 now. |
| D20 | `plan`'s useful share can be too high. | It is a forecast from a model audience, says so, and publishes no count. |
| D24 | A faulty leader's breach is found after the releases. | Open, as N201. |
| D25 | A look-up's time hints at plays. | Deadlines and rates bound it, and `lookups = "listed"` ends it. That cannot be the default, since the brief asks for a count of every key. |
| D26 | Overload and a release's time are outside the proof. | A finite cluster must make somebody wait. Two of its cases that needed no overload are mended ([N3251](bugs/N3251.md)). |
| D27 | There is no ceiling by default, and a `replay` spends what no account shows. | The operator is trusted, and holds the raw events that `replay` reads. A default ceiling could never be raised, so it would be a guess with no way back. |
| D28 | Listeners are erased late on a node that is down. | Open, as N14. What an SSD keeps is beyond any program. |
| D29 | A time without a zone ends the embargo at midnight. | Mended: it is refused. Plays by id are published for every key, so hiding some would itself name them. |
| D30 | A track that moves shows its past to the new label. | That is the promise ([A2310](bugs/A2310.md)). A report holds what its token sees, so give each label its own. |

W9: the planner's look-ups now stop only after a multiple of 524,288 keys, so a smaller catalogue is always read whole. Prices still show that multiple, which the page on privacy now says. Test: `LookUpsTest`.

W17: without a catalogue a label's token sees no track, but it still sees keys that carry its own field. The manual says so, and the earlier "nothing" was too strong.
