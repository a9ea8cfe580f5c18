# H18: healing fed overload

**Found by** the run of a tenth of Tidewell's day, with 631 offers of the lead, 27 live members left out and stalls of 100 s. Both chains were damped afterwards, but never run again.

**Traced** on one busy machine, with six pinned nodes that were offered 900,000 events a second for five minutes.

| Nodes to a core | Memory | Offers of the lead | Members left out | Also |
|---|---|---|---|---|
| 2 | Full after three minutes | 9 | 0 | Releases stayed on time. No node had room, so nothing moved. |
| 6 | Ample | 17 | 0 | The controller was elected five times, and the lag reached 70 s. Two copies of snapshots failed. |

**Cause of one chain.** Lending files has the lowest priority. One piece that took 10 s failed the whole copy, which began again, and had the lender read its snapshot through besides.

**Fix.** A late piece is asked for three times. [Elections](H19.md) also wait for slow votes now.

**Cost.** A lender that falls silent in mid-copy is given up after 30 s, not 10, and an abandoned loan holds its files for 40 s or more, not 15.

**Leads that were left as they are.** A storing copy must load for a member that is left out ([H26](H26.md)), and no live one was. A newcomer that is given up after 1.9 s keeps what it has copied.

**Traced again** twice, with two nodes to a core and 1.2 million events a second for two minutes, more than they could take. There were 6 and 0 offers of the lead, nearly all in the nodes' first half minute,
no member was left out, and no leader was lost. Leaders were lost 2 and 9 times while all nodes started again after a power cut, on a machine that others kept busy too.

**Moves for memory.** Four nodes of 1,400 MiB were filled under load, and two more were added. Events got `retry` for about 45 s while three or four nodes were full, as is documented.
Four ledger copies then moved within two minutes. `status` showed a shard without a leader twice, for one poll of 2 s each, no member was left out, and releases went on.

**Starved nodes kept electing.** The time-outs were fixed, a heartbeat's answer was dropped after 0.7 s, a slow pre-vote never counted, and Ratis made a leader step down after any pause of 0.9 s.

**Fix.** A leader or candidate notes each silence of over 0.7 s that ends in an answer, and its own (`Stalls`). From the second within 42 s, the group's time-outs are twice the second longest, and 4.2 s at most. The leader tells its followers with each message.
Silences of over 4.2 s do not count, so repeated outages do not slow a failover. Late answers count, slow pre-votes stretch an election as slow votes do, reads wait as long, and a pause alone no longer ends a lead. The simulation's model keeps fixed time-outs.

**Seen.** Three nodes were stopped in turn for 1 to 1.6 s, every 2 s. Their groups had 79 elections in 60 s before the fix. After it they had 2 in the first 20 s, and none in the next 40. After 86 s of calm, verdicts came 1.1 s after a kill.

**Cost.** The first stalls still cost elections, since they look like a death. A real failover can take 11 s until up to 84 s after the last one.

**Not shown.** The stalls of 100 s were shards without a leader while all their nodes were up. That fits a load at the lowest priority, which [H20](H20.md) has mended, but they were not brought about.

**Tests.** `FileCopierTest.aPieceThatComesLateDoesNotCostTheWholeCopy`, `StarvedGroupTest` and `StallsTest`.
