# Past the memory

## The problem

Nine real servers that each led a tenth more listeners than they held fell from 620,000 events a second to 23,000 ([H2650](bugs/H2650.md)). Every round of events needs every slot,
so a leader that lacked one byte opened slots in turn, whole, for every round. The aim was half of the rate at a tenth over, and a fifth at a half over.

## Options

Only the last was built. The others' figures are estimates for a one-core node that holds 1.6 GB, from [the costs of opening](opening-slots.md).

| Option | Why not |
|---|---|
| Keep what fits, and open the rest in long passes with a larger credit | At a half over, a pass opens 0.8 GB, which takes real servers about 3 s of a core. A batch waits for two passes, and clients give up after 8 s. A client with little memory cannot fill a long pass. |
| Let the system page slots out to a mapped file | Listeners would lie on the disk unencrypted, so destroying a key would no longer erase them. |
| Keep closed slots' filters and tails in memory, and read only the records | A closed slot would still take a third to two thirds of an open one, so a node that is twice over would need yet another way. |
| **Read an excerpt for each round** | |

## The design

An image holds its listeners in order, in blocks that can each be read alone. An *excerpt* is a small slot with only a round's listeners: their records, what the image's filter says of the round's ids, and their effects in the tail.
It is judged like any slot and thrown away, since the log has its effects. What fits stays open. No stored format or message changes.

- **An image's index is made when it is first needed,** by one pass over the records, and takes a 250th of their bytes. Storing it would have left older images without one.
- **Reads that lie within 32 KiB are joined.** So a few events cost two small reads each, and many cost one pass over the image, with no fresh pages, no index of listeners and no replay for the others.
- **The whole tail is read each time,** since runs are not sorted. So a shard that is short keeps its tails at 0.12 of the images, and its node's checkpoints rank with the verdicts.
- **A seal never passes an excerpt.** It does pass an opening, which no listener causes. But whether a round needs an excerpt depends on who has events in it, and one listener would then decide in which minute the others count.
- **Excerpts belong to their pass,** and are never among the open slots. One that passed for a whole slot would forget listeners. The pass is begun again if the closed ranges change under it.
- A pass takes about 48 MiB of excerpts at most, by the size of the last ones' listeners. A larger round takes several.

## Measured on one machine

Three nodes of one pinned core, and eight clients with 1 MiB each, which keeps rounds small. New listeners filled the memory, and then a million known ones sent as fast as they could. The machine had a load of 40 to 70.
*Over* is what the nodes led, divided by what they had open. Each figure is from 8 to 10 s of one run, and counts were right wherever they were checked, which is in all but the first row.

| Build; each node's memory | Rate while all fitted | Times over: share of that rate |
|---|---|---|
| Before; 1.5 GiB | 577,000 | 1.06: 37%. 1.12: 30%. 6.0.0 had kept 8 to 12% at 1.10 to 1.25. |
| Excerpts, first version; 1.1 GiB | 680,000 | 1.16: 64%. 1.38: 36%. 1.46: 38%. 1.6: 20 to 28%. |
| With the mends below; 1 GiB | 510,000, before the code was compiled | 1.17: 71%. 1.23: 60%. 1.53: 37%. 1.88: 22%. |
| As it stands, with large rounds; 1 GiB | 700,000 | 1.27: 34%. 1.44: 39%. 1.5: 29 to 31%. |

At 1.5 times over, excerpts took 38% of the processor time: 16 in the kernel's reads, 9 for decrypting and copying blocks, and 13 for the tails, of which the first two hold a part.

## What went wrong

- **The first margin against reopening was too wide.** A slot opened only with room for three of its size, and each starved shard kept 40 MiB that it could then never use. Nodes of 1 GiB held half of what they could have.
- **Leads still went round,** and the rate fell to 3 to 5% meanwhile. The cause was not the shortage. A node that took a lead or split a shard went beyond its budget, called itself full, and gave *all* its leads to nodes that did the same. Three things were mended together, after which no lead moved in the same run:
  - A closed slot's size was estimated at 14 bytes for each effect of its tail, though a new listener takes about 90. The estimate now goes by the image, and a leader drops the last of its queued openings when the first prove larger.
  - A split's child was allowed as much as its parent held, even if the parent was short.
  - Only part of the slots counted as memory that can be given back. Now slots never make a node full.

## The memory that a busy node has

`plan` counted on 54% of a node for listeners and keys. Real servers of 4 GiB stopped at 39 to 45% ([H2654](bugs/H2654.md)). Slots may fill the process up to 27/32 of the memory, and a busy node's heap grows to its quarter.
The rest of the process took 0.33 GiB on nodes of 1.1 GiB, 0.37 on those of 1.5, and so about 0.7 on the real ones. `MemoryShares.roomWhenBusy` allows a third of the memory for it, up to 768 MiB. That has not been measured on larger machines.

## Nine real servers

**The question, written before the run.** Do nine one-core servers of 4 GiB keep half of their rate at a tenth over their memory and a fifth at a half over, do reads end after a kill of all, and are the counts right?
Their slots are many and their disks and network take their own core, and their files need about 100 GB. One machine shows none of that, and nine are what the first study had.

The load was `bench/run fleet` with 22 million listeners, a million tracks and six producers, with real noise at an epsilon of 20. The servers' speeds differed about twofold, and their hosts took up to a third. **It ran once.**
A first load offered 1.2 million events a second for ten minutes, and left a backlog that kept the cluster saturated. A second one followed it.

| Led, over what was open | Events a second | Share of the 640,000 to 1.2 million that fitted |
|---|---|---|
| 1.08; 1.16, on the slowest server alone, which then set the rate | 54,000; 40,000, where it had had 84,000 | 64%; 48% of its own |
| 1.15 to 1.45 on the nine, in the second load | 110,000 to 170,000 | About a sixth |
| 1.2 to 1.5, after the change below and a restart | 135,000 | About a seventh |

**So a tenth over keeps about half, by one server's figures, and the fifth at a half over is missed.** The study had 4% at a tenth over.

- **Counts were right** in the first load: 20,026 values agreed with 789 million acknowledged events, through a kill of all and a zone's cut of 55 s. 12,002 events had waited so long that they were late. The second load was not checked, since its backlog did not end in time.
- **A read costs these servers about 75 µs,** and a round with some thousand events reads most of the closed slots' files: 120 to 250 MB a second. So the rate follows the size of a round.
  A leader that read excerpts had called itself warm, and its credit had fallen. It now takes large rounds, as while it opens slots. That gained little or nothing, since each client then sent only about 2,700 events in a batch and waited 4 s for them. **Larger batches for such a shard are the next thing to try.**
- **Leads moved 37 times for lack of memory** in the 20 minutes past it, the zone's cut included, and no node said that it could not serve one. The study had 104.
- **Reads got through.** All 38 releases were downloaded, with up to 418,000 rows. In the four minutes from two minutes after the kill, 6 of 6 downloads ended, and 99 of 115 look-ups of 2,000 keys took under 5 s. Past the memory that was 335 of 343, and one download of 13 had to be repeated.
  The study's releases had up to a million rows, so its reads were heavier.
- **The servers held 54 to 57% in listeners and keys,** and not the study's 39 to 45%, since a short node collects its heap every 15 s and these heaps had little that lived. `plan` keeps the lower figure.
- **A kill of all under overload cost the probe 115 s,** at 1.2 GB led, and the next release came after about 150 s. The slow servers were saturated, much of it by the counters' recount, and fell silent again and again. That is [H2652](bugs/H2652.md), and was not traced further. Past the memory, the probe waited three minutes.
