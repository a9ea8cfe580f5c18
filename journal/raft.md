# Raft: the library and its transport

## The library

Trials on three one-core JVMs with 12 groups and no TLS:

| | Ratis 3.3.0, gRPC, tuned | SOFAJRaft 1.4.1 |
|---|---|---|
| CPU per small entry, three nodes together | 2.2-2.7 ms | 2.3 ms |
| Most MB/s, entries of 64 / 256 KB | 69 / 87 | 58 / 73 |
| Failover after a kill, median / worst | 1.6 / 2.2 s | 1.1 / 1.7 s |
| Commits to the project since July 2025 | 204 | 14 |

They were close in speed, and neither survived an old disk. Ratis won on upkeep; JRaft ships a Netty from 2019, and
MicroRaft keeps its log on the heap.

## The transport

Raft was the largest item in the CPU budget, about 1.0 of 2.5 µs an event. Over gRPC it also meant a second port, a second
TLS stack, and a gate made of reflection proxies. So Ratis got a transport on the peer connections.

`experiments/raft-transport` measures both, with TLS, at 240 entries a second (60 at 1 MB). Figures are CPU-ms for all
three nodes, without the JIT. The two ran side by side, twice, on a shared 32-core machine at a load of 75 to 100, which
inflates everything; only the ratio means much.

| | gRPC | Peer connections |
|---|---|---|
| Per entry of 10 KB | 4.13, 4.91 | 2.95, 3.12 |
| Per entry of 100 KB | 5.50, 7.21 (fell behind) | 3.71, 3.83 |
| Per entry of 1 MB | 29.2, 58.7 (fell behind in both) | 15.7, 17.6 (3% behind) |
| A second without entries | 1,127, 822 | 353, 140 |
| Failover after a kill, median / worst | Not comparable: it still had a backlog | 1.16 / 1.79 s over 15 groups |

The first version was no better than gRPC for small entries (8.4 against 6.8 ms, unpinned, JIT included). The cost was in
waking threads, not in bytes. Three changes came between that and the table, and were not measured apart:

- A follower was told of every commit at once, which doubled the messages. Only seals need that. Larger entries' commits
  now ride on the next batch or heartbeat.
- Ratis's histograms were about a twentieth of the profile's samples. They are off.
- The RPC layer moved to selector threads (see [rpc.md](rpc.md)).

On one-core machines under real load, writing zeros ahead of entries showed as 4.5% of a node's CPU, though preallocation
was at its minimum: Ratis zero-fills whatever would lengthen the file. Segments are now given their length as a hole. Most
of that 4.5% was the kernel allocating pages, which moves to the real write, so expect about 1%; it was not measured again.

Ratis's CRC is pure Java, about 2% in the same profile. The only ways round it are to shadow its class on the class path, or
to keep entries in a second log of our own and sync twice. Neither seemed worth 2%. Fresh page-cache pages and the sync
cost more. In the end all three together did pay for [a log of our own](hot-path.md#bytes), which also ended the padding and
the closing deadlock described below.

## What reading Ratis's source changed

Ratis keeps elections, commitment and changes of members. These parts are replaced or guarded:

| In Ratis 3.3.0 | Here |
|---|---|
| The default appender does one blocking call at a time, so a slow disk looks like a dead node. Its wake-up is lost if it comes early. After one exception, its follower is treated as a newcomer. | `Appender`: one batch and one heartbeat in flight, on separate connections |
| A follower's match index never falls, so one that returns with a shorter log is stuck. | It is reset. |
| The read index skips its heartbeats if nothing was committed since the last read, so a deposed leader can answer. | `ReadBarriers` asks a majority every time. |
| A resent entry is acknowledged before it is synced, and a vote can slip between the check and the write of a batch. | `Inbox` takes one batch at a time, and checks term and sync before it answers. |
| A new leader's first entry drops the old voters of a change, even if that is not committed. | `RatisInjector` puts them back. |
| A batch that comes again makes a follower forget the changes of voters after it. | `Inbox` passes it on without its entries. |
| A write refused during a handover leaks its permit. | The limits are ours. |
| The log's directory is never synced, and entries found at start are taken for synced. | `LogFiles` syncs both. |
| A torn entry or an empty vote file prevents the start. | Files are mended first. |
| A leader commits nothing that it has not synced, and keeps sending heartbeats. | It falls silent after 2.1 s. |
| Only closed segments are purged, so an idle group keeps listener data. | Our log closes its segment on request. Before it, the leader logged 4 MiB of padding. |

The earlier trials saw Ratis's Netty transport wedge a group. That transport uses the default appender, whose treatment
of a follower after an exception would explain it, but this was not confirmed.

## Snapshots

Ratis takes a snapshot on the applying thread, and installs one in chunks under the server's lock. Here the machine
captures quickly and the rest is written in the background. A follower fetches with the file copier and then restarts the
replica, so installing, seeding a split, mending damage and an ordinary start are one path, tested by every test. The
restart costs up to a second, which a follower that far behind does not notice.

Both the list above and the gate lean on the insides of one version, and `LogSocket` on its private fields. An upgrade of
Ratis needs the source read again, and the soak test.

## A second way into the closing deadlock

`DamageTest.aFailedLogWriteIsNotAcknowledgedAndHeals` failed once in a full run: the replica could never lock its directory
again. When the log's worker meets an unchecked exception, Ratis closes the replica from that thread without reporting a
failed log, so the eviction thread had not been stopped first. Repeating the test on 40 threads, 5 of 152 runs hung in
`SegmentedRaftLog.close`. The state machine's `close`, which Ratis calls before the log's, now stops that thread too: 0 of
160 hung.

## Timeouts and limits

All of these use monotonic clocks. [Metrics](../docs/reference/metrics.md) lists what the groups report.

| What | When, or how much |
|---|---|
| Heartbeat | Every 175 ms without other traffic, and first 220 ms after an entry. A node's heartbeats for one peer share a packet. |
| Election | After 700 to 933 ms of silence, checked once in each such period. An undecided round is repeated after the same time. |
| Election after a leader's process has died | Its connections break and it refuses a new one, so the next in line stands after 44 ms, and each further member 350 ms later. |
| Elections on starved processors | After two silences of 0.7 to 4.2 s within 42 s, from members that then answered, the timeout becomes twice the second longest, up to 4.2 s. A real failover can then take 11 s. The usual timeout is back within 84 s of the last stall. |
| Elections on slow disks | If votes take over 0.5 s, rounds and waits grow to 1.5 to 3 times the slowest vote, until there is a leader. A vote may take 8.4 s. |
| A shard that is split off | Waits up to 8.4 s for this node's replica of the parent to split. Its preferred leader then stands after 175 to 350 ms. |
| Handing over the lead | Only to a member that has loaded, and has applied all but 16 entries. To relieve a slow leader or take back its own shard, it must have all but 6, and that waits while a voter is silent. |
| A hanging disk | A leader gives way after 2.1 s behind a follower's disk, if the others can elect one without it. A follower counts as silent after 8.4 s. |
| A batch of entries | Is sent again after 8.4 s, or after three times as long as the one before it took |
| A leader that no follower can dial | Hands over after about 8 s |
| A change of members | Is given up 1.9 s after the newcomer falls silent, or another change or a handover is wanted, and is tried again afterwards |
| Uncommitted proposals of a group | 4,096 entries or 16 MiB. Entries of up to 2 KiB, such as seals, may pass the second limit. |
| A follower that applies slowly | Goes back to loading once a full log is waiting. If it is stuck within one entry, it takes no more at twice that. |
| A producer's batch | Is refused unread if the queue holds one and a half times the leader's [credit](../docs/internals/ledger.md#overload), or its oldest batch has waited 1.5 s. A batch that is far smaller than those waiting is spared both tests and goes with the next entry, so that other producers' backlogs cannot starve it. A batch waits 3 s for the log, and then for as long as judging takes. |

## The gate's rarer cases

The voters are those of the newest log among the answers, never those on the replica's own disk alone. While the voters are changing,
the table applies to both the old and the new set. A new group needs every member for its first start. The exceptions are a shard that
was split off and a ledger that follows an abandoned day, for which it is enough that a majority has been up since before the group was listed.

A replica may also have forgotten a vote. So while a voter is silent, it waits 1.9 s from its start, until no such vote can still be
counted. In a slower election, the candidate has its earlier voters confirm their votes.

A gate that only dialled its peers would stay shut behind a one-way fault. There are three other ways to be heard:

- A replica that has answered no call for 4.2 s, or that has failed, calls the others' gates itself. To show that its message is fresh,
  it quotes a nonce that the gate drew after it closed. It then counts as heard, provided that all other voters are.
- A failed replica still says how far it had come, from memory or from its files if they are whole. A failed leader leaves out the
  proposals that it never committed. Its statement serves unless it alone holds the newest of the remaining entries.
- A replica that still waits after 14 s asks the silent members through those that answer, in case only one link is cut.

The marker records [its own file identity](../docs/internals/faults.md#copies-and-snapshots), so a copied marker does not count until its replica has
caught up. The other members then note that the original files are retired, and treat those as a copy too. If both members of a group of
two have restarted and one has retired files, the group waits until those are emptied or declared moved. Only the controller goes on
from copies, once all its voters answer, and it then halts the cluster. A halted cluster's ledgers run on copies too, so that the
counters can get the minutes that were already published.

A shard that is split off starts from its first state only if most of its members have a marker. A node writes that marker just before
it first opens the new shard, and only if it cannot have taken part in it before. `ledger/children` shows that this folder has not, and
the parent's gate shows that no other folder of the node has. A restarted node therefore opens a new shard only once the parent's members have answered.

An old disk may also hold an old list of voters. The gate still hears from another holder of every committed entry:

1. Take the newest log among the answers, and its voters. The gate waits until the *others* that answered intersect every majority of
   those voters. So every entry that was committed under them is in one of the answers.
2. A change of voters is itself such an entry. If these voters had been replaced, an answer would show it, and this log would not be the newest.

For example, `b` returns with a disk from a time when `b` and `c` were the only voters, but `a` and `b` have since left out `c`. Taking `a`
back needed `c`'s disk. So `c`'s answer names `a`, and `b` waits for `a`.

## Leaving a member out, and changing the voters

| When | The group |
|---|---|
| A member has been silent, and logged nothing, for 14 s of one leader's term, or for 42 s if its node answers | Shrinks from three voters to two, or from five to four. A commit needs as many disks as before. |
| A node gets SIGTERM while a member is silent | Shrinks at once. The node waits for that, but exits within 5 s. |
| The group is moving to other nodes | Leaves the member out, or takes it back, before the move goes on |
| The member answers again | Takes it back once it has caught up. Until then, `status` shows it as `starting`. |
| It stays away for 60 s | Gets another node in its place, if one can take the replica |

Changes use Raft's joint consensus. The first entry names the old and the new voters, and from then on every election and commit needs a
majority of each. The second names only the new voters, and is written once the first is committed. A leader that is elected in between
repeats the first entry and commits it before going on. A voter that is leaving may be elected, since its log may be the longest. It
then changes back to the old voters in the same two steps, and the move begins again.

After `admin declare-lost`, the survivor is the only voter, and ignores leaders and candidates among the nodes that were written off. Those
delete their replicas, and any shard that they had split off, before they join again.

## Loading, snapshots and the log's length

On a busy node, loading gives way to other work, as does a follower's applying until 8 MiB are waiting. While a shard has no leader, the
replica with the least left to do runs at the priority of verdicts. The preferred leader's backlog counts half, which spreads that work over the nodes.

A long log saves snapshots under load, but a restart must replay it. So the size at which a snapshot is taken falls as the last one ages.
Each limit is varied by up to a quarter, and is four times lower on a disk that is near its reserve.

| The last snapshot is | The log's limit |
|---|---|
| Less than 2 s old for each MiB of it | A 64th of the disk (64 to 512 MiB), or 1.5 times the snapshot if that is more |
| Older | A 128th of the disk (32 to 256 MiB) |
| Also over a minute old | Half the snapshot, but between a 64th of the row above and all of it |

A ledger's snapshot only links to files, so it counts as empty here, and is also taken after an eighth of the second row's limit. A node
takes one snapshot at a time. One that does not fit on the disk waits for more room, or for about ten minutes.
While an outbox [holds its rows in memory](../docs/internals/shuffle.md#on-an-overloaded-disk), a routine snapshot waits for their trim, as long as the log is under three times their size.

Entries outlive their snapshot by a minute, unless an erasure or a full disk is waiting, so that a member that restarts needs only entries.
A ledger keeps some for 15 minutes more: a quarter of its files' size, up to a 64th of the disk or 512 MiB, and less as the disk fills. A follower that was away longer
copies the snapshot. Each replica makes its own files, so that is a full copy, but one that breaks off or outlasts the log resumes with only the missing files.

A snapshot is copied only if the disk keeps its reserve afterwards, or if it replaces at least as much. Otherwise the copy waits, and
`status` says so. The same holds for a counter shard's closed days, and for the open day of a shard that is moving in. A counter replica
that catches up with the open day may use the reserve, since releases can be waiting for it. So may a backup or restore, for the one file that it passes on.

To erase something that is in the log, such as a day's secret, a replica closes the open segment and takes snapshots until one covers it.
If it crashes meanwhile, it rewrites the segment at its next start.

## Damaged and unreadable files

Checking every byte at a start would make restarts slow. So a start reads only the snapshot's label, the log's open segment and a summary
of each closed one, and the rest is checked while the replica runs. A group's sole member checks everything first. A torn last write is
cut off, unless it had been reported as synced, in which case it is damage.

A ledger with over 16 MiB of listeners' files serves before it has read them through, since each block is checked when it is used. Its node
shows as `starting` until they have been read. That read is skipped after an orderly stop of under ten minutes during which no file was
written. Outbox files that pass from one snapshot to the next are checked against their original checksums, one in a minute.

A running replica looks for its files every 8.4 s, and scrubs them with a rest of 2 s for each MiB. It replaces a damaged log by a new
snapshot, and the controller replaces a damaged snapshot too. If that fails, or a listeners' file is damaged, `status` says so, and the
replica gives up its state only once another member leads. The damaged files move to `data/raft/GROUP/damaged` until the replica has been
refilled. After a failed write, as on a full disk, a replica restarts by itself, with pauses of up to 4 s.

A file that cannot be read is different from one that fails its checksum: it may be sound, and reads may be failing on other nodes too.
The scrubber gives up no replica for that, so restart a node whose file `status` keeps calling unreadable. A start treats a file that
fails two reads as damaged only if the group can spare the replica:

- For a replica that has just started with its node, the other intact replicas that answer must intersect every majority: both others of three, or three of five.
- For one that failed while its node ran, a node that does not answer also counts as intact, as long as a majority is left and one of them has all of this replica's entries.

Until then the replica stays stopped, reports `it keeps its files`, and tries again. It does the same while it can read neither its marker nor its vote.
