# A safety review of the server

A model that had written none of the code read `raft`, `store`, `controller`, `ledger`, `counter`, `peer`, `node`, the
ingest side of `http`, and the client. It looked for anything that, at default settings, loses an acknowledged event,
changes an answer, reuses noise, stalls for good, crashes a node or grows without bound. This is a model's review, not an
expert's. Most of it is reasoning; the tables say what was also run.

Within the fault model, it found no way to change a published value or to reuse noise. Most of what it found was memory
that grows when one part is slower than another, which the fault tests' small loads never show.

## Found and fixed

| What went wrong | Fix | Evidence |
|---|---|---|
| A follower held every unapplied entry on the heap, in Ratis's map of transactions. A slow apply, or a replay under load, would end in `OutOfMemoryError`. | The map is cleared after each batch. | With 200 entries of 1 MiB unapplied, the heap was 424 MB before and 31 MB after. One run, with the next row's limit off; no lasting test. |
| The same follower's log grew without bound. | It refuses entries beyond twice the log's limit, and later copies a snapshot. | `ReplicationTest`, which failed before |
| A snapshot keeps an undo record for each event, and under load got one piece of 128 KiB for each entry of 1 MiB. By calculation, a state of 100 MB could need 380 MB of them. | Entries slow down to keep them within a sixteenth of the heap. | `LedgerMachineTest` |
| A removed node's certificate still fetched each new day's secret. | The peer port serves only names in the roster, apart from the roster and the status. | `PeerNetworkTest`, `MembershipIT` |
| Only the leader's memory and disk were guarded. | The leader asks the others. One without memory stops the shard, and so do full disks that leave no majority. | `RoomTest` |
| A split takes half as much memory again. So adding nodes, the advised remedy for full memory, could kill the old ones. | Shards on crowded nodes move first. | `PlannerTest` |
| A sole member that took 700 ms to start raised its term behind the gate, and then took that for a lost log. A new one-node cluster never started. | It is marked intact before its first start. | Hit by chance in `DamageTest` on a busy machine, then staged once with a pause |
| If all nodes stopped before the counters saved the newest release, none could say what was published, and `declare-lost` was refused for good. | It goes on if the survivor may have sealed that minute. Digests check the rest. | `LostLedgerIT`, which now deletes the counters' files |
| A failed apply gave up its lock before it marked the run as failed, so a waiting snapshot could capture half an entry. | It fails under the lock. | Reading only |
| A snapshot at the same entry as the last deleted that one first. A crash then left none. | It is skipped if the last is sound. | Reading only |
| A snapshot too large for the disk's reserve filled the disk and restarted the replica, every 34 s. | A routine snapshot waits for room. | Reading only |
| After releases were withheld for long, one checkpoint copied all new keys through the heap. | Checkpoints stop at 16 MiB of keys, or at one minute's. | `StoredDayTest` |
| Timed-out watchers stayed on the controller's heap until the next view, which after `abandon-day` is up to a day away. | They are removed. | `ViewBoardTest` |
| Batches whose listeners shared a routing hash made each search of the index a scan, on every replica and in every restore. | The index hashes all 96 bits. | `ListenersTest` |
| An `Error`, such as a failed read of a mapped file, ended a worker's thread while its node looked well. | The step runs again. | Reading only |

The first fix for the follower's heap was wrong. It gave Ratis a transaction without the entry's bytes, and the heap stayed
at 424 MB, because Ratis also keeps the lambda that made the transaction. Only the measurement showed that.

The Raft soak test passed 100 rounds (seed 77) after the first fixes, without a stuck group. Reading found no other cause
for the newcomer that once stood still for 40 s ([restart-gate.md](restart-gate.md)), so its fix stays probable.

## Checked and found sound

| Subject | Why it holds |
|---|---|
| The gate with snapshots and changes of members | A floor by term and index covers every committed entry of earlier terms. A copied snapshot replaces a diverged log, whose evidence is deleted last. |
| A split's child that starts without asking | A node skips the survey only if it saw, in a view newer than its process, that nobody had opened the child. |
| A deposed controller | Each change names the version it was decided on, and nothing is shown before the witnesses have it. |
| Syncs and renames | Snapshots, votes, archives and checkpoints are synced before their names. A log's names are synced before an acknowledgement. The outbox needs no sync, since the log makes it again. |
| A full disk | A failed write of a replica ends its run. A counter cuts a failed checkpoint off before the next. |
| Interrupts | Ratis interrupts appenders, which write to sockets, but a non-blocking channel does not close on an interrupt. Shared file channels see one only at shutdown. |
| Freed memory | Unchecked reads of listeners and keys happen under the lock that frees them. Mapped files are read through arenas, which throw. |
| Later changes for speed | Larger batches still fit an entry. Raw mappings are freed once, under those locks. Paced purges and early flushes only move work in time. |
| The selector threads | Handlers take only short locks. The longest work is validating a request. |
| Sizes past 2³¹ | Counts, offsets and file sizes are longs. Keys are shorter than their two length bytes allow. |
| TLS key updates, due every 128 GiB | `TlsTest` passed with one every 64 KiB. |
| Forgetting ids | An id is kept until its own event is late, also when it was counted on the next day. |

Ratis's source was read for transactions, the log's cache and elections, and the JDK's for sockets and interrupts. Jetty's
was not read.

## Still open

- Nothing guards the counters' memory.
- If power loss keeps a later page of a log's last write and drops an earlier one, that counts as damage. On two nodes of
  three at once, the group waits for `declare-lost`. Treating zeroed sectors as torn would hide real damage instead.
- A node still believes a roster from one of its first nodes after that one is removed.

[moves.md](moves.md#room) has what was done about the review's findings on placement, splits and the disk's reserve.
