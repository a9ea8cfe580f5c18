# One budget for the heap

## The problem

After [H2602](bugs/H2602.md), the heap's limits added up to 167%: 95 on the events' way, 37 for HTTP's lanes and 35 for the readers' caches. Each lane could also have one request of a third of the heap, which nobody had counted.

## Options

| Option | Result |
|---|---|
| Cut every share alike | Not built. With one large request counted, each would have had to halve, the largest request included. |
| Admit requests by the heap that is free | Not built. Free heap is known only after a full collection, and the queues can grow afterwards. |
| **Caches give way, HTTP has one account, and the events' way is cut where a limit costs least** | 99.7% on a node of 4 GiB, and 98% on larger ones |

- **Caches are held softly,** so the collector drops them before it would give up. They keep their sizes.
- **All HTTP requests together get three eighths,** and analysts' a third. The lanes and the largest request stay as they were. So a read of the largest size now waits for the other large reads, and ingest has a 24th while it runs.
- **The events' way gets 62%.**

| Share | Before | Now | At the limit |
|---|---|---|---|
| Each binary port | 1/8 | 1/16, or 64 MiB | `busy`. A node of 4 GiB holds 32 MiB of producers' requests, which is about ten seconds of its work. |
| Rows that are ahead of the clock | 1/8 | 1/16 | `retry` |
| Rows on their way to the counters; through a relay | 1/8; 1/16 | 1/16; 1/32 | Shorter answers |
| Unwritten effects | 1/8 | 1/10 | Shorter runs |
| Cached log entries | 1/12 | 1/16 | Reads from the disk |
| Effects for background openings | 1/32 | 1/48 | The opening begins again |
| The counters' journal | 1/32 for each of two minutes | 1/32 for both | The release waits for checkpoints |

## What is left

- The sum leaves nothing for what has no limit of its own: the classes' state, the view, and the filters of runs, which take a twelfth of a leader's tails. So it shows that no limit is out of proportion, and is no proof that the heap cannot fill.
- Below a heap of about 900 MiB, the ports' least sizes take the sum past the whole. The day's plan may borrow up to 30 MiB more than it is charged there, too.
- The smaller shares of rows have not been run on a cluster with cells.

## Rows of a withheld release

While a release is withheld, counters close minutes until their unsaved state is at its limit, and then stop. They still reported that they count, so ledgers went on to acknowledge keys that no counter had seen, until the disks were full.
`CounterRoom` now takes a copy that is over two minutes behind the ledgers for one that is down, and so takes each waiting row for a new key. That was found by reading, and not shown on a cluster.
**It costs availability:** a long outage of the store now stops events once the rows could fill the counters' memory, which on nodes of 4 GiB is at about 80 MB of rows for each node.
