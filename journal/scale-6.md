# 6.0.0 at scale

Servers are virtual machines with 4 GiB a core and about 24 GB of free disk, in three zones, with TLS and real noise. Their speeds differ up to
twofold, and their network runs through tunnels on their own cores. Each run first passed in small, with the same scripts, on one machine.

## Goodput on 258 one-core servers

**The question, written before the run.** On these servers 4.0.0 held 4.5 million events a second within 1 s, and fell to 1.8 million when offered 25.
Do [credits and leads that stay](overload.md) hold 15 million within 1 s, and 90% of the peak when twice that is offered? What do a kill and a cut zone cost?
Cells begin at 256 nodes, and the collapse needed one slow shard among hundreds, so neither one machine nor a smaller cluster can say.
There are 200 producers on ten 8-core machines, as then. One schedule of 14 minutes holds the rising load, the overload and the faults.

**A second question, written after that run collapsed and before the next load.** The fast shards ran minutes ahead of the slow ones. Does goodput hold if
clients have 8 MiB and not 256, so that they cannot? The faults were not reached, so they come first, at 8 million a second, on fresh nodes on the same machines.

## A tenth of Tidewell's day

**The question, written before the run.** Does a tenth of the day under `examples/tidewell.toml` get through a lost machine, a cut zone and a power cut
within 5, 10 and 20 s, with right counts to its last minute and past midnight? How many machines would the whole need?
Its files take about 700 GB, which one machine does not have. With 24 GB each, 45 servers are the fewest that hold them beside a lost one.
The 11 billion events cost about the same core-hours on any number, and must pass within an hour, so there are 108 of two cores, as for 4.0.0.
Those machines can drop unsynced writes only on a disk of 8 GiB, so nine more run a two-hundredth of the day through real power losses.

## A tenth of the global day

**The question, written before the run.** What memory, disk and processor time do 25 million light listeners take, so would 250 million fit twelve servers
of 8 cores and 64 GiB, and does `plan` foresee it? The files take about 150 GB, which the shared machine cannot spare, so twelve small servers hold them.
