# The ways out, and what running them found

Withholding, `declare-lost` and `abandon-day` had unit tests and had never run on real processes. This records the
decisions that running them needed, and the bugs. The tests ran on one shared machine, at loads of 40 to 350 on 32 cores.

## Checking a ledger's survivor

A survivor that lacks a published chunk is harmless to privacy, because counters refuse its chain. But it would go on
acknowledging events that nobody will count. Nothing checked for that.

| Option | Verdict |
|---|---|
| Check when the operator asks | Not enough. Without a leader a restarted copy has applied only its snapshot, so a good survivor looks behind. |
| Scan the survivor's log without applying it | Needs a second interpreter of the log. |
| Put the published head in the order, and let the survivor check once it leads | Right in every case, but late: the order has made the other nodes delete their copies. |
| **Both the first and the third** | Chosen. The first refuses only what is certainly wrong. |

The first check also compares log lengths. With two disks emptied all three nodes are up, and naming an empty one as the
survivor, a typing mistake, would have deleted the only good copy. The survivor's own check covers its range too: a copy
that missed a split would judge its child's listeners a second time.

## Who may read a backup

An archive holds exact counts, and restoring after a lost controller needs the day's secret.

| Option | Verdict |
|---|---|
| Plain files for any operator token | Prometheus holds an operator token. It would be able to remove all noise. |
| A fourth role | The files would still lie in the clear on a backup server, and its holder could restore a made-up day. |
| Copy files on the nodes, by shell | No new surface, but 384 files on many machines, and no way back into the controller. |
| **Sealed by the node, under a key derived from the cluster's** | Chosen. No new secret to keep, since an archive is useless without that key's digests anyway. |

A restore cannot reuse noise. The day must lie behind the open day, comes back closed, and its archives must match its
last publication. If the cluster has releases of that day, the backup must be the same, or have the same secret and end
within the minutes that the witnesses showed to be lost.

## Bugs

Found by running:

- **A full disk stopped ledgers for good.** With all three disks full, candidates failed to write their votes. Ratis then
  ends the election's thread and leaves the replica a candidate. Four of six shards stayed leaderless after space came
  back. The earlier test had failed only log writes. A candidate that asks for no votes is now restarted.
- **`status` hid some lost shards for a moment.** Two of four were listed, so an operator who followed it rescued half.
  The likely cause is a leader that had not yet noticed its lost majority; such a shard now counts as leaderless.
- **`status` said that all was well with two nodes of three dead**, for the second until their leader noticed. It now
  confirms its majority first.
- **The first version of the survivor's check could be a dead end.** It refused when no counter knew the published head. If all
  nodes stop before the counters' checkpoint, they can reach that head only through the lost ledger. The order now goes
  out without a head, and the counters check the history as they replay it.

Found by reading, while writing the tests:

- **A split needed every member.** The child's first start waited for all three nodes, and a split happens up to a minute
  after it is ordered. One death in that minute stopped releases. The gate exists because a replica may have forgotten its
  past; a process that saw the child still unlisted has none, and now starts with the seed as its floor.
- **Abandoning a day did not get past a lost counter shard.** Its new copy could never hold every closed day, so the move
  never finished, no second copy came, and the next day was withheld too. Repair now goes on past such a move. The old
  nodes stay listed until they are drained, since they may come back with the only archive.
- **Digests from before a rescue could be published after it**, from rows that only the lost copies held. The survivor
  would then never have matched. The controller now drops counters' reports made under an older view.
- **`abandon-day` could delete the only durable copy of the last release**, which is in the ledgers until the counters'
  next checkpoint. It now waits for that.
- **One nearly full disk refused a third of all events** for as long as it led its shards. It now hands them over.
- **A day with only refused events was never erased.** Erasure was tied to dropping a day's table, and refused events
  are in the log without one.
- **A rollback across a replacement was never repaired.** The roster survives outside the data directory and placements do
  not, so shards were placed on a node that had left. Nobody waited for that node, so it never counted as gone.
- **A node without a controller said nothing.** `status` needs the controller, so the log now gives the gate's reason.

## Wrong guesses

- The first lost-ledger test killed two nodes of five and restarted a third. That stops the controller as well: a
  restarted replica of five must hear from three others. It is the gate's stated price, and the test now empties disks.
- On the test clock a growing cluster does not settle until a minute passes, because splits happen at seals.

## The operator's guide, followed once

Five nodes on one machine, with TLS, the real clock and 10,000 events a second. The certificates were renewed and each
node restarted by the guide's loop, in 68 s. All 1,300,000 events were acknowledged, the slowest after 2.3 s. Then two
nodes were killed: `declare-lost` for five shards and two drains published the withheld minute 25 s after its end. systemd
and `ssh` were not part of it.

Each restart then cost an election. A node now [hands its shards over](moves.md#stopping-a-node) first.

## Five days on the test clock

One node of three, with about 30,000 events a day and one day retained, measured 61 minutes after each midnight:

| Day | Disk (MB) | Files | Open files | Mappings | Threads |
|---|---|---|---|---|---|
| 1 | 32.71 | 326 | 190 | 1,127 | 199 |
| 3 | 32.74 | 328 | 190 | 1,121 | 192 |
| 5 | 32.74 | 330 | 190 | 1,124 | 191 |

The one more file a day is the day's verdict totals. The load is small, so this shows that nothing is kept
per day, and says nothing about fragmentation at full scale.

## Found by the last full runs

- A leader's thread could log a batch that arrived just after a halt, on orders from just before it. Ingest now looks at the
  view itself.
- `status` could call the cluster settled between a node's return and the next round of planning. It now plans first.
- The outbox's file names followed the locale, so with Arabic digits a drill never saw the first rows' file and went on too early.
- Overlapping drains could leave a move unfinished for good. [moves.md](moves.md) has the cause.
