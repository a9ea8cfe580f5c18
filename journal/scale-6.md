# 6.0.0 at scale

Servers are virtual machines with 4 GiB a core and about 24 GB of free disk, in three zones, with TLS and real noise. Their speeds differ up to
twofold, and their network runs through tunnels on their own cores. The fleet and both days first passed in small, with the same scripts, on one machine. Those trials had kills, and no cut zone.

## Goodput on 258 one-core servers

**The question, written before the run.** On these servers 4.0.0 held 4.5 million events a second within 1 s, and fell to 1.8 million when offered 25.
Do [credits and leads that stay](overload.md) hold 15 million within 1 s, and 90% of the peak when twice that is offered? What do a kill and a cut zone cost?
Cells begin at 256 nodes, and the collapse needed one slow shard among hundreds, so neither one machine nor a smaller cluster can say.
There are 200 producers on ten 8-core machines, as then. One schedule of 14 minutes holds the rising load, the overload and the faults.

**It failed** (8f465eeb). Goodput counts an event once its whole batch has verdicts. *Answered* is what the shards answered, by the nodes' metrics.

| Offered, millions a second | Goodput | Answered | Ack p50; p99, s | Lag until a chart, s | Idle: median server | Servers under 5% idle |
|---|---|---|---|---|---|---|
| 1.5, the first minute | 1.5 | 1.5 | 0.54; 0.99 | 2.5 | 46 to 63% | 0 or 1 |
| 4.5 | 4.5 | 4.5 | 0.54; 1.97 | 0.9 | 44 to 62% | 0 |
| 10 | 9.8 | 10 | 0.67; 1.20 | 1.4 | 44 to 51% | 0 or 1 |
| 15, two minutes | 9.1, 12.1 | 15 | 15 to 31; 40 to 58 | 2.4, 3.5 | 33 to 38% | 7 to 16 |
| 20 | 7.8 | 19.6 | 52; 83 | 4.5 | 26 to 29% | 23 to 33 |
| 40, two minutes | 5.2, 4.6 | 27, 22 | 80 to 130; 124 to 175 | 6.2, 58 | 0 to 10% | 119 to 219 |

- **About ten slow machines set the goodput.** Their hosts took a fifth or more of their core. Clients freed memory shard by shard, so the other shards ran minutes ahead, and the slow nodes
  had to follow and count for those. At 40 million their own judges got 4 to 7% of a core, and the median node's 14%.
- The step from 1.5 to 4.5 million made 11 cold leaders hand over within 2 s, which probably is that minute's p99.
- At 40 million, shards began to split, and 86 were moving ([H1051](bugs/H1051.md)).
- **From two minutes later, nodes ran out of heap: 66 of the 248 whose logs were fetched** ([H1050](bugs/H1050.md)). Releases stopped. Two minutes after those were started again, 21 were dead.
- The run was given up there, so **its counts are unchecked**, and so is whether it would have recovered.

**A second question, written after that run collapsed and before the next load.** The fast shards ran minutes ahead of the slow ones. Does goodput hold if
clients have 8 MiB and not 256, so that they cannot? The faults were not reached, so they come first, at 8 million a second, on fresh nodes on the same machines.

**That failed too, before the overload, so the question stayed open.** A probe sent 1,500 events four times a second. Its longest wait was 1.2 s after a kill, and 4.0 s when a zone was cut off.
The zone came back after 35 s, and **the cluster did not recover in the three minutes that it was watched:** the probe waited 99 s, shards answered 2 to 5 million a second, and 15 nodes ran out of heap.
The load rose to 30 million 80 s after the return, when shards were already down to 2.6 million. The counts are unchecked.

- Every node's connections doubled within 20 s, and its heap too. The cut-off relays had been waiting on all copies of all ledgers, each time for the rows of their whole cell, and now got them all at once.
- From 20 s after the return, the controller moved the copies that were still catching up.

Both runs together took 171 core-hours.

**What was tried for the return.** The shuffle's simulation had 36 nodes in cells of nine, and a zone without ledgers cut off for 35 s. A returning node received eight times the rows that it lacked.

| Option | Outcome |
|---|---|
| Deliveries of 2 MiB in place of 8 | Kept. By arithmetic it takes two fifths off the worst heap, which is not enough alone. |
| A relay fetches from a source that is down only for those who asked | 36 MB became 26. Dropped: the guess behind it was wrong, since one zone of a cell already wants all of that cell's rows. |
| **An ask that went to all copies gets a short piece** | Kept. With pieces of a tenth of the backlog, as on the real machines, 66 MB became 24 at twice that load, and the first burst 49 became 11. |

**A third question, written before the run.** With these mends, and [clients that cannot run ahead](bugs/H1112.md), does the zone's return cost at most 10 s, and does goodput hold at 15 and 30 million, with right counts?
Both collapses fed on hundreds of uneven machines, so it takes the same cluster, once, for ten minutes.

## A tenth of Tidewell's day

**The question, written before the run.** Does a tenth of the day under `examples/tidewell.toml` get through a lost machine, a cut zone and a power cut
within 5, 10 and 20 s, with right counts to its last minute and past midnight? How many machines would the whole need?
Its files take about 700 GB, which one machine does not have. With 24 GB each, 45 servers are the fewest that hold them beside a lost one.
The 11 billion events cost about the same core-hours on any number, and must pass within an hour, so there are 108 of two cores, as for 4.0.0.
Those machines can drop unsynced writes only on a disk of 8 GiB, so nine more run a two-hundredth of the day through real power losses.

**Every check passed, and the power cut missed its aim** (39d8de3c, once). The 10.7 billion events, the archive and the next midnight took 55 minutes.

| | Measured | Aim |
|---|---|---|
| Counted; turned `late`; without a verdict | 65.7%; none; none | 65%; none; none |
| Values that agreed with the acknowledgements; read again unchanged, also after the next midnight | 21,510; 233,024 | All |
| Longest wait when a machine was destroyed, at 10:28 | 1.5 s | 5 s |
| The same when all lost power, at 19:34 | **31 s** | 20 s |
| The same when a zone was cut off for a minute, at 21:41; when it came back | 3.4 s; 6.6 s | 10 s |
| Useful share, with a standard error of 0.8 | 36.2% | |
| Memory for led listeners and all counters; `plan`'s, with `--keys 30M` | 42 GB; **80** | Within a fifth |
| Disk at its fullest; `plan`'s, less its 400 retained days | 509 GB; **about 1,250** | Within a fifth |
| Processor time of the servers for an event | 22 µs | |

- The faults struck at 2.5 million events a second. Otherwise 4.2 million were offered, and the cluster took 1.5 to 4.5, with waits of up to 37 s in the producers' queues.
  The median server was half idle or more, and the pace was set by a few whose hosts took 50 to 74% of their time. One of those was destroyed at 02:50, under saturation, and three were drained at 15:00.
- The conductor went on asking a drained node for two minutes, which is the report's worst lag of 125 s. Apart from that it was 21 s, in the power cut.
- That power cut emptied the page cache, but lost no unsynced write. Only the main key's counts were checked.
- **The whole would need about 300 machines of one core and 4 GiB,** by arithmetic: 260 for memory with a zone lost, 255 for disks of which 20 GB may be used, and 225 to 320 for the spike at this run's 14,000 to 20,000 events a second a core.
- **`plan` is twice too high for these settings, and was not mended.** Its model gives every rollup all of a listener's events, although only 2% are saves. That is the likely cause, and was not tested. Self-set caps use the same model.

**Through real power losses,** nine such servers took a two-hundredth of the day, 537 million events at 350,000 a second, and all lost their unsynced writes three times. Every check passed.
The waits were **21 s** at 13:20 and **24 s** at midnight. The first loss, at 08:10, also emptied the nodes' copied files ([H1052](bugs/H1052.md)), and cost 96 s with the repair by hand.

## A tenth of the global day

**The question, written before the run.** What memory, disk and processor time do 25 million light listeners take, so would 250 million fit twelve servers
of 8 cores and 64 GiB, and does `plan` foresee it? The files take about 150 GB, which the shared machine cannot spare, so twelve small servers hold them.

**Every check passed** (39d8de3c, once), on twelve servers of two cores at 900,000 events a second, which is twice a tenth of the spike. There were no faults, no rollups and no catalogue.
**The shape's catalogue does not fit:** the limit is about 12 million records, so its labels cannot be counted from one.

| | The tenth | `plan` | `plan --keys 74M` | The whole, as ten times the tenth |
|---|---|---|---|---|
| Events; listeners who sent any; keys | 1.57 billion; 21.4 million; 74 million | 200 million keys | | |
| Memory for led listeners and all counters | 31 GB | **41** | 30 | 310 GB |
| Disk at its fullest, without retained days | 216 GB | 254 | 237 | 2.2 TB |
| Cores for the peak | 11 were busy, of 24 | **23** | **23** | 54 busy in the spike |

- **The whole would fit twelve servers of 8 cores and 64 GiB while all are up,** with disks of 180 GB and more. They give 447 GB to listeners and counters. Without a zone, the leads would need 433 GB of that, and 54 of the 64 cores left, so nothing is to spare. `plan` asks for 18.
- `plan`'s memory is within a fifth once it is told the keys. Its cores allow for the slowest machine, and agree with the saturated runs above, so no constant was changed.
- 86% of the events counted, and the useful share was 37.5% ± 0.8. The longest wait was 10.9 s.
- **A track with 1,000 plays a day has its week within 10% in about 76 to 90% of cases, by `estimate`, and in 25 to 34% by `count`.** No week was run. A second pass over the generator gave the raw counts of the 3,883 tracks with 900 to 1,100 plays in the largest region.
  Their published estimates at 23:59, of all their events, had no bias and a deviation of 16%, of which the noise explains 14.6. The range takes seven such days as normal errors, with what the noise does not explain either the same each day or independent. Only 1% of these tracks were listed, so they must be looked up.
