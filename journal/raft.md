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
