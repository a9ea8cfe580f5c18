# Splitting a ledger shard without a stall

## The problem

Every batch needs every shard, so all producers wait for one new child ([H2651](bugs/H2651.md)). With no fault, a probe waited 13 to 20 s on real
one-core servers, and 27 s when 46 shards split under overload. The target was 1 s.

## Where the time went

In that run of 48 servers (6.0.0's splits, one run), 18 of the 46 children had no leader after 4 s, and all had one after 7 s. Then `ledger-open` ran for up to
20 s. It needed about 1.5 processor-seconds a node, but got 13% of a saturated core. From about 25 s on, `ledger-warm` took as much again for
the successors. Releases were named 2.4 s after their minute, as in the minute before, so a split does not stall the counters: the child's seals count from the next minute on.

What is left on one machine, from a build that logged each step. One shard of 816 MB split on three one-core nodes, with 200,000 events a second offered to each. It is one split.

| Step | Ends after, ms |
|---|---|
| The parent applies the seal | 0 |
| The controller lists the child, and the nodes have that view | 90, beside the next two |
| The pending effects are written as a run, and the files are linked into the seed | 80 |
| The seed is synced | 150 |
| The child's folder is marked and recovered, Ratis starts, and the gate opens | 290 |
| The child loads its seed. This build still read every run's index. | 560 |
| It is elected | 630 |
| Its epoch opens, with all its slots in memory | 640 |

## What was changed

| Change | Why it is safe |
|---|---|
| **Each replica hands the open slots of the upper half to its copy of the child,** on the parent's judging thread, just before the entry that splits | A follower's slots then hold exactly the earlier entries. So do a leader's, since it has judged none of those listeners since it proposed the split. The child takes them only if it loads a snapshot with the very files of that seed, whose names are random. Anything else, such as a restart, opens slots from files as before. |
| **The node that led the parent stands in the child** as soon as it has loaded, and every 15 ms until another member runs | It is an ordinary election with a pre-vote. The gate is unchanged. |
| **A batch for the child waits at that node,** for 2 s at most | It is only a delay. Released clients gain too: one that is turned away pauses for up to 200 ms, and then begins with 64 events. |
| **The child shares the indexes and filters of the parent's runs** | Runs never change. |
| **Oversize shards split one to a node at a minute's end,** where it was one to a leader | |
| **Shards split at an eighth of a node's memory,** where it was a sixteenth | |
| **No large shard splits in the first minute after its leader's node started** | The order stays, and is carried out at a later seal. |

No stored form or message changed, so none of this waits for `finalize`.

## Figures

The longest wait of a probe, in seconds, on three nodes of one core each with 60,000 events a second, on a machine that other work kept at a load of 40 to 130.
Shards had 720 to 850 MB. The builds ran in turn. A minute's end without a split cost 0.3 to 0.4 s.

| Build | Splits at once | Runs |
|---|---|---|
| 55265006 | 3 | 2.8, 4.3, 3.2, 3.8 |
| Slots, election and waiting batches | 3 | 1.6, 1.2, 1.6 |
| With one split to a node: the worst of a run's two or three splits | 1 | **0.75, 0.56, 0.75** |
| With 600,000 offered, once each: 55265006; then all but the shared runs and the last rule | 3; 1 | 5.1; 0.78 |
| The slots alone, with shards of 580 MB, once. Its election waited for the timers. | 3 | 2.5 |

The waiting batches and the shared runs were not timed by themselves. A test shows that the latter leave a child's load with no read of a run.
On nine real servers at 700,000 events a second, in one run before the shared runs, the probe waited **0.4 s, 1.0 s with eight splits at once, and 2.3 s** with memory full.
The children had their leaders after 0.2 to 0.6 s. 6.0.0 had 17 to 19 s there.

## How many shards

With the same state and 20,000 events a second each, a node took 15.8 to 17.2% of a core with one lead and 19.1 to 21.5% with two (one run, three windows each, without the compilers).
[An earlier measurement](storing-copies.md#each-change-by-itself) gave 11%. A node that is as full as planned ended with eight leads and 24 copies, and now ends with four and twelve.

The price is paid when one node of a large cluster fails and a successor is cold: it has up to twice as much to open. That was not measured.

## Options passed over

None was built.

| Option | Why not |
|---|---|
| Enough shards from the day's start | Every cluster would pay the fixed cost of a full one all day, and new nodes would still need splits. |
| Opening the child before the controller lists it | The listing runs beside the seed's syncs, and was never the later by much on one machine. A node's proof that it has no past in the child rests on that listing (`NewChildren`). |
| The parent's node passes batches with the old route on to the child | The child's fence starts empty, because no try that was sent to the parent can reach it. The route also comes sooner than the leader. |
| Starting the child's Raft group when the split is ordered | It would save about 0.2 s, but the first state would have to enter a running group, which is new consensus code. |
| Shorter pauses in the client | With 200 producers and 48 children, that about doubles the requests just when the nodes need their cores. |

## Wrong guesses

- [successors.md](successors.md) put the gain of handing slots over at about a second. That is its processor time. A saturated core stretches it tenfold.
- The first build stood for election only if its log named it as a voter, and a new group's log names nobody. So the timers decided, and leads then moved once more.
- A child that opens no slot also makes none of the runs' filters, so its first resend would have read each slot's whole tail. That was found by reading.
- After a kill of all on the nine servers, a split that had been ordered before it ran at the first seal. Its child had no leader for 23 s, which was 20 s of a wait of 51.
  By reading, its followers had put off loading the parent. The rule against splits just after a start came from that, and has run only in tests.

## What stands in the way

The rest is the start of a Raft group: many syncs one after another, Ratis's objects and threads, and an election. On a saturated core it takes several times as long.
Shards that are split because nodes have joined still go all at once. A slot that reaches into both halves stays with the parent, so the child of a shard with one slot reads that one.
If both followers are behind, the child also waits until one has applied the split. Splits under overload on many servers have not been measured with these changes.
