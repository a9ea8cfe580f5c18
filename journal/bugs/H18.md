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

**Still open.** Nodes that are starved for a second elect anew. The stalls during moves for memory were not brought about.

**Test.** `FileCopierTest.aPieceThatComesLateDoesNotCostTheWholeCopy`.
