# Who decides what the connector commits

**The problem.** Fourteen bugs, from [L1](bugs/L1.md) to [L242](bugs/L242.md), committed an offset too soon or missed a gap. One class chose where to resume, one kept four maps of offsets, one judged the options, and a loop joined them with callbacks. Only tests with a real broker reached them, one history each.

| Option | Verdict |
|---|---|
| Seek without committing after an excused jump | It mends L242 alone. The next poll's offsets would pass the jump if they held only kept refusals. |
| One state machine for each partition, and nothing else | Receipts, the options' fit and a group's first offsets span partitions. |
| `Positions` decides, with a `Cursor` for each partition, and `GroupOffsets` talks to Kafka | Chosen. |

**The test.** `CommitReasonsTest` runs the real reader, parser and committer against a model of Kafka, since the old bugs lay between the classes. Its 400 seeds mix kills, rebalances, lost commits, retention, added partitions, remade topics, expired groups, a lagging bookmark and changed options.
After each step, every committed offset must have a reason that the test recorded itself. At the end, the right options must reach the topic's end.

**Not modelled.** A second member, a log that is cut back, and a group that expires before its first bookmark is saved.
