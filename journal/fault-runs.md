# Fault runs at light load

Runs of [the checker](fault-checker.md) at a few thousand events a second. [faults-under-load.md](faults-under-load.md) has the later ones.

## On one machine

Two runs at commit b890a1c had **no violation** in 50 faults. They ran side by side on ten cores each of one virtual machine, without
noise, with the default caps and estimates, two rollups and 1,000 new events a second. Both ended by rolling back every disk, and the
release was withheld.

| | `--seed 921 --faults …` | `--seed 941 --nodes 5 --duration 7m` |
|---|---|---|
| Faults | 24 kills and pauses of one node of three, a third at a minute's end and a third of the controller's leader | 26 at random, of every kind |
| Acknowledged events, and values checked | 225,000 and 88,000 | 409,000 and 1.5 million |
| Worst release lag | 1.6 s | 22 s, as many faults stop a majority |
| After one node's kill or pause: the longest wait for acknowledgements (target 3 s) | 2.0 s | 2.1 s |
| The release's lag then (target 5 s) | 1.6 s | 1.6 s |
| Reads then that no retry mended | 0 | 0 |

The wait is that of the Java client's slowest batch. [The journal](fault-checker.md#earlier-runs) has the earlier runs.

### While 4.0.0 was built

A model that had written none of the code ran these on eight cores of a machine whose load was three to seven times its cores, so it judged answers and not waits. **None broke a promise.** All used the ledger in which every deciding copy judges.
Those named by their caps used a recorder of their own, with about 1,500 new events a second over HTTP and three Java clients, and every kind of read. It kills, stops, pauses and cuts off one, two or all nodes, and empties or puts back one disk.
Meanwhile it adds two or three nodes, which splits each ledger shard in four, and drains one. It also checked that `unconfirmed` never changes, and that `delayed` is the same for the same `delayed_as_of`. No read met a rate limit.

| Commit | Run | Seed | Faults | Events | Clock |
|---|---|---|---|---|---|
| 5251681a | 3,000 points, heavy listeners, two rollups | 101 | 8 | 282,000 | Across midnight |
| 5251681a | Self-set caps, two rollups, real noise | 102 | 8 | 305,000 | Past midnight plus the lateness |
| 5251681a | `bench/run faults`, `large.toml`, four nodes | 103 | 9, and the rollback | 184,000 acknowledged | Past midnight plus the lateness |
| 5251681a | Self-set caps for 3,000 events a listener, two rollups | 104 | 11 | 378,000 | Across midnight |
| 5251681a | 600 points and then 2,000 spaced, two rollups | 105 | 10 | 385,000 | Past midnight plus a lateness of 12 hours; it fell short of the second midnight |
| 5251681a | Known keys preferred, a catalogue, real noise | 106 | 11 | 331,000 | Past midnight plus the lateness |
| 5251681a | Saturation: 250,000 events a second with one hot key, all sent twice | | Two nodes of four paused every 7 s | 15.0 million | One minute |
| 5251681a | 3,000 points, three nodes growing to five, all sent twice | | 4 kills | 10.4 million | 40 minutes |
| ea71deaa | 1,200 points, two rollups, real noise | 107 | 13 | 333,000 | The real one |
| ea71deaa | `bench/run faults --mode noisy` | 109 | 6, and the rollback | 150,000 acknowledged | Across midnight |
| ea71deaa | 3,000 points, heavy listeners, two rollups | 110 | 11 | 351,000 | Past midnight plus the lateness |
| 9cdfa33c | Self-set caps, two rollups | 108 | 11 | 292,000 | Across midnight |
| 9cdfa33c | Self-set caps, two rollups, real noise | 111 | 7 | 211,000 | Across midnight |

The last five have stored format 4. The two largest runs compare each event's two verdicts and the eight largest counts, not every value. Acknowledgements stalled for up to 32 s.

### Before the release of 4.0.0

A model that had written none of the code ran these, with [its own recorders](promises.md#the-independent-runs). The machine's load was
mostly three to twelve times its cores, so their waits say little. Runs have three nodes, squared caps and no noise, unless they say otherwise.
A cluster that *grows* gets two more nodes, and drains one.

| Commit | Run | Seed | Faults | Events | Clock |
|---|---|---|---|---|---|
| 496ae996 | Large state: 8,000 points, growing | 201 | 7 | 15.6 million | Across midnight |
| 496ae996 | Every try and read: self-set caps, four nodes, growing | 202 | 9 | 226,000 | Past midnight plus the lateness |
| 496ae996 | Large state: 900 points, nodes of 800 MiB whose leads did not fit | 203 | 11 | 12.5 million | 27 minutes |
| 66cc6306 | Large state: 12,000 points, a large machine's limits | 205 | 11 | 19.6 million | Past midnight plus the lateness |
| 66cc6306 | Large state: 900 points, 3.0.0's client, and an upgrade from 3.0.0 under load | 206 | 7 | 12.0 million | Past midnight plus the lateness |
| 66cc6306 | Every try and read: self-set caps, a catalogue, real noise, four nodes, growing | 207 | 10 | 284,000 | Past midnight plus the lateness |
| 66cc6306 | Large state: 1.5 million light listeners, exact charges, nodes of 1 GiB, growing | 208 | 11 | 19.2 million | 34 minutes |
| 66cc6306 | `bench/run faults`, `large.toml`, four nodes | 209 | 7, and the rollback | 243,000 acknowledged | Past midnight plus the lateness |
| 66cc6306 | Saturation: 400,000 events a second offered under self-set caps, 88% of them capped | 210 | 9 | 26.0 million | 28 minutes |
| 16ec4aac | Large state: a large machine's limits, every disk frozen for a quarter of a second at a time | 211 | 6 | 13.4 million | Across midnight |
| 16ec4aac | The same, with long keys | 212 | 5 | 11.3 million | Across midnight |
| cc3f63ea | Large state: nodes of 1.1 GiB, growing, kills during an orderly stop, and `declare-dead` after a power cut | 213 | 7 | 21.0 million | Across midnight |
| cc3f63ea | As 211, with longer minutes | 214 | 7 | 7.1 million | 2 minutes |
| 0b81ff20 | Large state: 900 points, nodes of 1.1 GiB, growing | 215 | 4 | 11.3 million | Past midnight plus the lateness |
| 0b81ff20 | As 212, with the delay beneath the file system | 216 | 3 | 3.1 million | Up to midnight |
| 0b81ff20 | As 202 | 217 | 8 | 164,000 | Past midnight plus the lateness |
| 0b81ff20 | `bench/run faults` | 218 | 5, and the rollback | 222,000 acknowledged | Past midnight plus the lateness |
| 0b81ff20 | Saturation: 16,000 points, exact charges | 219 | 5 | 4.0 million | 6 minutes |
| 0b81ff20 | As 207 | 220 | 11 | 133,000 | Across midnight |

**No run lost an event or gave a wrong answer, but runs 217 and 220 missed limits on time.** Nine requests took over 10 s, where `retry` is due within 8.
Five sends of a Java client with a deadline of 1.5 s took 5.3 to 6.5 s. Four clusters and other tests shared 16 cores then. That is the likely cause, but the runs were not repeated on a quiet machine.
In runs 214 to 216 and 219, faults came faster than nodes could restart, and the oldest batch waited 139 to 187 s.

**One bug turned up,** in a node's log and not in any answer. In run 212 a node was killed as a counter wrote its first checkpoint of the day. After the restart
it set that torn file aside and wrote a new one from the journal, but went on reading the old file's mapping. That load failed with a memory fault.
A unit test gave the same error, and showed that the next load heals it, also on a lone node. It was [fixed](bugs/stale-log-mapping.md) before 0b81ff20.

**Two alarms were the recorder's own mistakes.**

- Runs 201 and 203 reported too many events capped although they had room. A run without faults did the same, and the cause was that `late` events were taken
  for capped ones. So those two runs say nothing on that promise. Once that was mended, short fingerprints refused at most 0.006% of events.
- In run 212, 53 refused events came back as `duplicate`. Their resend crossed midnight just after a power cut, and the verdict named the new day's first minute. That is
  what the client's own retry gives. The rule now holds only within the day of the first send, and all counts agreed with those verdicts.

**Short memory cost much time.** In run 203 all three nodes said that their leads did not fit. While another fault was under way, verdicts all but stopped, and
the oldest batch waited 208 s. All were answered within 50 s of the faults' end.

Run 212 also met Ratis's [harmless error on stepping down](library-assumptions.md). Runs 211, 212, 214 and 216 were meant to crash a node that holds rows unsaved, but none was seen to hold any.
So these runs say nothing about that path, which has `HeldRowsTest`.

**The 116 scripts that reproduce earlier bugs** ran once each: 97 at 496ae996, 7 at 16ec4aac and 12 at cc3f63ea. All but two passed.
G15's release was 23.8 s late at 496ae996, and 1.4 s at cc3f63ea, which slows such bursts; the machine was less busy then too. The other looks for a snapshot file that ledgers no longer
write, and `LedgerReplicasTest.aRemovalThatWaitsForARestoreHoldsUpNoOther` has its case. Those of G1, G4 and G6 passed again at 0b81ff20.

## On separate machines

[Results](../journal/earlier-results.md#faults-on-separate-machines) has the newest runs.

### 2.0.0, before storing copies and cells

Two runs of [the checker](../bench/faults/README.md#against-a-running-cluster) at commit 71e0f94, each on six one-core, 4 GiB AMD EPYC virtual machines. They had a test
clock, no noise, TLS, a rollup and Kafka, and 800 new events a second for 14 minutes. **42 faults broke no promise, but the targets for waits were missed.**

| | Self-set caps, paced | `large.toml`, across midnight |
|---|---|---|
| Nodes, and ledger shards | 6 and 12 | 3 and 6, grown to 6 and 12 |
| Faults: kills, pauses, power loss on one node and twice on all, partitions (one-way too), emptied disks, a start with too little memory | 22 | 20 |
| Acknowledged events, and values checked against them | 494,000 and 45,000 | 471,000 and 43,000 |
| Events that had room and were capped | 11,467, by pacing | None that the checker could be sure of |
| Acknowledgements stalled after power loss on all | **52 and 41 s** | **87 and 54 s** |
| The longest wait after a fault on one node (target 3 s) | **6.1 s** | **9.5 s**; and a stall of **25 s** after a power loss, 32 s after another node's restart |
| Worst release lag (target 5 s); a test clock stands still in most outages | 2.2 s | **84 s**, after power loss on all, and then **5.3 s** |
| Requests held over 10 s without `retry` | **1** | **24**, for up to 12 s |
| Reads that failed on every node tried | 419 of 18,300 | 1,183 of 17,413 |

### Builds up to 1.0.0

Two runs at commit 6db6255 had nine one-core machines, the real clock, real noise, TLS, two rollups and Kafka. The checker sent 500 new
events a second, and `generate` 3,000 more. **42 faults broke no promise, but the targets for waits were missed.** Under noise, a count
is checked only to 8 standard deviations; resends are the sharp test of P2.

| | 5 nodes grow to 9 | 3 nodes grow to 9 |
|---|---|---|
| Load | 24 minutes | 5.5 minutes |
| Faults | 36: kills, pauses, power loss on one node and on all, partitions (one-way too), lossy links, disks that were slow, full, emptied, old or damaged, six wrong clocks, a destroyed machine | 6, with a pause during the moves, a power loss at the first split and a kill at the second |
| Ledger shards | 10 to 20, split with no fault | 6 to 12 to 24 |
| The checker's acknowledged events, and values | 573,000 and 26,000 | 137,000 and 7,000 |
| Worst release lag (target 5 s) | 1.6 s, but 20 s with three nodes of five paused, and 35 s after power loss on all | 1.9 s |
| Worst wait after one node's kill or pause (target 3 s) | **9.9 s** for a pause, 27 s after another node's restart. Next came 3.2 s and 2.0 s. | **3.4 s**, for the kill at a split |
| After one node was cut off, or its link or disk was slow | **Up to 6.1 s** | **3.3 s** |
| Requests held over 10 s without `retry`, all by a node in its first 12 s | **4**, for up to 10.5 s | **3**, for up to 12.0 s |
| Reads that failed on every node tried | 187 of 33,080, mostly while a majority was down | 0 of 8,211 |

- A restart often costs a second wait of 1 to 3 s, some 15 to 30 s later.
- One clock that was off by 8 s or a day, either way, delayed no release. `status` does not report it.
- Just after the controller changes its leader, `status` can show running nodes as silent, and no reason for a late release.

A third run, at commit b890a1c, had the same load for 12 minutes while 3 nodes grew to 9 and 6 ledger shards split to 24: **20 faults
broke no promise**, over 285,000 acknowledged events and 13,000 values. Two nodes that were cut off for 20 s answered 503, never 401, to a
token created meanwhile. **The 3 s target for waits was missed five times**: 8.2 s with a node cut off during the moves, 5.8 s around another
cut, 4.6 s with a slow disk, 3.3 s around a kill and 3.2 s after an emptied node's restart. Releases were at most 2.1 s late, but 40 s after
power loss on all, which also caused most of the 118 reads in 16,558 that failed on every node tried.

[The journal](fault-checker.md#the-check-before-the-release) lists each claim and how it was checked.

An earlier run checked counts exactly.
Seven [one-core machines](runs-of-1.0.0.md) (8e1b903) took 500 new events a second for 55 minutes, across a
midnight, without noise, with two rollups and Kafka. **207 faults broke no promise**, over 882,000 acknowledged events and
194,000 values checked against them.

| Faults | |
|---|---|
| 203 drawn at random, with mean gaps of 5 to 16 s | Power loss that drops unsynced writes, on one node and seven times on all; kills; pauses; partitions, one-way too; slow, lossy and dead links; slow and full disks; clocks a day off, which a test clock mostly ignores |
| 4 chosen | Three machines destroyed, one of them replaced by an empty one, and a power loss between. Lost copies were rebuilt unasked. |

Service suffered. The faults came faster than such a machine restarts, so for minutes on end most nodes were down or starting.
The worst release was 174 s late, and 3,028 of 64,904 reads failed on every node tried.

## Across a faulty network

`bench/network-faults` puts five nodes in network namespaces on one machine, cuts links both ways or one way, slows them, drops
packets and kills nodes, with the checker outside. Two runs of 450 s (afb64b3) had 100 faults and no violation. The worst release
was 11 s late, and one read failed on every node tried.
Acknowledgements waited up to 12 s, which is when the checker's client gives up. Every wait of over 6 s came from a cut while a
killed node was starting, or within 10 s of its start, so that two nodes were probably out at once.

## Growth

One run took 3 [one-core machines](runs-of-1.0.0.md) to 100 with one `admin add-node`, and started the 97
together (d4194cd). It had the real clock, real noise, two rollups, the checker at 1,000 events a second and a producer at 40,000.

| | |
|---|---|
| Settled | After about 8 minutes, with all 100 nodes up and 192 ledger shards |
| Promises | No violation, over the checker's 601,000 acknowledged events. The producer's 28.8 million passed their check too. |
| Release lag (target 5 s) | At most 0.6 s |
| Acknowledgements | The checker's p99 was 1.0 s, and its worst 4.0 s. |
| Reads | While the 97 connected, one of the three old nodes took **39 s** to serve a top. In all, 37 of 16,889 reads failed on every node tried. |

## What each fault costs

These tables assume three replicas, with processor time and memory to spare. "A few seconds" is an election and the producers' retries.
Small, busy machines can take much longer, and [Results](../docs/results.md) has the measured waits.

| Fault | Cost | What is left for the operator |
|---|---|---|
| One node is killed, paused or cut off | A few seconds. A [cold follower](../docs/internals/ledger.md#leaders-warm-and-cold-followers) that takes over first reads its listeners' files. | Nothing |
| One node is dead, and another restarts | Their common shards wait for the restart. | Nothing |
| Every node loses power | The time to restart and open the listeners' files | Nothing |
| One node stays away for 60 s | Its replicas are rebuilt on others, if a node can take them. | `admin drain` or `replace` it |
| Most of a zone (two nodes or more) or a fifth of all nodes (four or more) stays away | Their shards go on with two replicas. Nothing is rebuilt for 30 minutes, and then only on disks with room for the rest of the day. Once most are back, the others get five more minutes. | Bring them back. If they are lost, `admin replace` or `drain` acts at once. |
| One node's disk, processor or link is slow | It hands over its shards once verdicts have been slow for 30 s. If it [cannot follow](../docs/internals/ledger.md#a-slow-follower) either, its copies move to other nodes. If there are none, intake slows to its pace. | Replace it, if it lasts |
| One node cannot be dialled, as behind a wrong firewall rule | About ten seconds. It hands over its shards, and is left out of their groups. | Mend the rule |
| One link between two nodes is cut | Some shards wait until their group has left one end out, or that end's lease is over. | Mend it |
| One disk hangs or refuses writes | Its groups leave it out, and after 60 s its replicas are rebuilt on others. | Replace it |
| One disk is emptied, old or damaged | It is refilled from the others. | Nothing |
| One disk is full, or nearly | The node hands over its shards, and catches up once it has room. It leads a large shard again after a minute with room. | Make room |
| One node's [memory is full](../docs/reference/nodes.md) | A few seconds. It hands over its shards, and follows them from its files. | Add nodes |
| A `witness` file is damaged, or unreadable for five minutes | None. It is written anew, and vouches again once the others have told it the newest release. A cluster of one or two nodes waits while it is unreadable, and halts if it is damaged. | In that small cluster, `admin declare-moved` |
| One clock is wrong | None | Mend it before a second goes wrong |
| Two clocks of three leap ahead, or their nodes restart with them ahead | None while the third node runs: they keep its time, and go on doing so if it falls silent, until they restart. Events that seem early or late get `retry`. | Mend them, or the third if it is slow. If it is slow and dead, restart the others. |

| Fault | What waits | The operator must |
|---|---|---|
| A node dies for good while its groups have left another out | Their common shards | Start the left-out node, and run `admin declare-dead` |
| One node does not survive a power cut | Its shards | `admin declare-dead` |
| One node is dead, one is emptied or copied, and the third restarts | Their common shards | `admin declare-dead` |
| The controller has no leader, or a node cannot reach it | Events after 20 to 30 s, and [reads](../docs/reference/nodes.md) after 50 to 60 s | Bring it back |
| One of the controller's folders is a copy or new, while another node is down | Events and releases | Start that node, or `admin declare-moved` |
| Every disk is nearly full | Events. Releases go on while any room is left. | Make room |
| Two of a shard's disks are full, or all its nodes' memory | That shard's events. Releases go on. | Add nodes |
| One clock is wrong, and another node is down | Events that seem early or late, and releases too if the clock is slow | Mend either |
| More events than the nodes can take | Some events. Seals go ahead of them, so releases go on. | Add nodes, if it lasts |
| More large reads than the nodes can answer | Once reads wait 8 s, all nodes favour the same ones: those of the newest minute, and among these by lot. The others get a 503, at first after 10 to 20 s and then within seconds. | Add nodes, if it lasts |

| Fault | What is lost | The way out |
|---|---|---|
| Two replicas of a ledger shard are lost, or their `data` folders are put back from copies | Unpublished events that only those two held | `admin declare-lost`, or `abandon-day` if the cluster has halted |
| Every replica of a ledger or counter shard is lost | The rest of the day, and a counter shard's closed days too | `admin abandon-day` and `restore`. With no backup, `admin drain` and `give-up`. |
| Most of the controller is lost | The rest of the day | `admin declare-controller-lost` and `abandon-day` |
| Most of the controller's folders are put back from copies | Today, and every day whose secret they hold | `admin abandon-day` and `restore` |
| Every `data` folder is rolled back, or every disk emptied | The rest of the day, and the releases that are no longer on a disk | `admin abandon-day` and `restore`. Emptied disks also need a `restore` first. For days in no backup, `admin give-up-days`. |

Raft replaces a dead leader, but not a slow one. So a leader hands over by itself if its verdicts have been slow for 30 s, while it answered
under 2.6 MiB of batches a second. [Overload](../docs/internals/ledger.md#overload) alone moves no lead, since the heir would have the same load and must first open the shard.
Only a shard of under 16 MiB that has little to do moves after one slow second. It prefers
a replica that keeps up, and whose node would still lead less than its own. Failing that, it takes one whose node has not been slow for
10 s, has needed no relief for 30 s, and expects to stay under 85% of its processors. The slow node gets the shard back after 30 s, or after up to five minutes if it keeps needing relief.
The leader of any group also resigns if, for 2 s, all others have needed over 350 ms to answer it, as when its link is congested.

## Invariants in the running server

A bug or faulty memory should stop a replica, not change a release. So these checks are always on:

| Where | What is checked | If it fails |
|---|---|---|
| A ledger's replica | An entry's rows agree with its effects, and no listener is over the caps. | The audit fails, and releases are withheld. |
| A ledger's replica | Rows go to the minute that is being judged, and each chunk continues the outbox's chain. | The replica stops, and starts again from its snapshot. |
| A counter's copy | Each stream of rows moves only forward, in its own ledger. | The copy goes back to its checkpoint. |
| The controller's leader | Only an agreed minute is published, never by a halted cluster, and it is never changed or forgotten. An open day keeps its secret, and a closed one stays closed. Each listener belongs to exactly one ledger. | The change is not logged, and the node's log names the invariant. |

## Rarer limits, and which copied folders are seen

**A disk that begins to fail writes while another node restarts can stop a shard.** This happens if only that disk has the newest entry,
and its process cannot say that the entry was never committed, as after its own restart. The other two then hold just what they would if
one had acknowledged the entry and come back with an old disk. Mend the disk, or stop that node and run `admin declare-dead`.

**Most clocks of a group, if they are ahead together, close minutes early.** The cluster notices only if they leapt over 10 s at once
beside a node that ran on and answered, or if a time daemon has set another clock and not theirs. A ledger's time never goes back. So once the
clocks are right, events that would seem late get `retry` until the true time has caught up, and those that are then older than the lateness are
`late`. Stored days are safer: they expire only by a time that all of the controller's running clocks show, and not for six hours after a leap of over two days.

**The first node of a cluster that began with one node should be reachable when it starts with a new folder.** If no other node reaches
it within 5 s, it waits as a new cluster that takes no events. Once one does reach it, it stops, and its folder must be installed again.

**A rolled-back controller forgets operators' actions too.** A revoked token works again ([a store ends most](../docs/reference/backups.md)), a removed node's id can be reused, and older
settings return. `admin restore` mends these as far as the last backup knows. A drain that was under way must be ordered again.

| What is put back | Seen | By |
|---|---|---|
| A copy of the files, also as reflinks or hard links | Yes | The inode and birth time |
| A Btrfs snapshot, or a received subvolume | Yes, from Linux 4.18 | The subvolume's UUID |
| A lower layer of an overlay, such as a committed container | Yes | The new birth time that the mark gets in the upper layer |
| A ZFS clone, or a received dataset | Yes, by ZFS's source; it has not been run | The dataset's id |
| An LVM snapshot that is mounted in its origin's place, with the file system directly on it | Yes, where `/sys` is mounted; it has run only on staged kernel files | The logical volume's id |
| `zfs rollback`, or `lvconvert --merge` | **No** | They rewind the volume itself. |
| An image of a partition, a cloud disk or a virtual machine | **No** | All that is on it returns, the ids too. |
| The original of a moved folder, in a cluster of one or after all were moved at once. Dropping an overlay's upper layer is the same. | **No** | Nothing that the copy did has reached the original. |
| A folder that 1.0.0 left | Only as a copy that kept its times, an overlay's layer or a Btrfs snapshot | It records no identity. |
| A folder that 2.0.0 or 3.0.0 left | Not as a ZFS clone or an LVM snapshot. Of 2.0.0, not as a copy of `data/` alone. | It records no volume, and the logs of 2.0.0 no identity. |
