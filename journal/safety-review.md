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

## A second review

Another model, which had written none of it either, read what was rewritten for speed after commit c4a80fe: our own Raft log,
direct I/O, the outbox, the listener table, the counters' ids and pages, reads without the leader, the feed, the planner and the
client. It read the log against the source of Ratis 3.3.0. What it says of the JDK's and the kernel's direct I/O is from memory.

| What went wrong | Fix | Evidence |
|---|---|---|
| A counter shard that moved away was freed while the counting thread still held it. Its next rows were written to unmapped memory, or to whatever was mapped there next. | A freed day takes no rows and closes no minute. | `StoredDayTest`, which crashed the JVM before |
| One flipped bit in a record's length, anywhere in the open segment, could make the record reach past the file's end. That passed for a torn write: all later entries were dropped, and the replica still vouched for its past. | Each record starts with a mark that says how much was synced before it. A bad record is damage if a later mark covers it. | `LogSegmentTest`, which failed before |
| A last write of which only later sectors arrived counted as damage. After a power cut on two nodes of three, the group would wait for `declare-lost`. | With the marks, a blank sector can count as torn without hiding older damage. | The same |
| A cold open day showed whether a key was played. | [Below](#the-neighbour-attack) | `StoredDayTest`, `bench/run timing` |
| A move of the controller that was called off could still commit. Two of the old three could then confirm a stale `latest`. | A replica confirms a view only if its log has that view's members. | Found by reading. `FreshViewsTest` has the rule, and the race was not staged. |
| A node asked removed first nodes for rosters, and believed them. | It asks outside the roster only until it has one that names itself. | `RosterKeeperTest`, which failed before |
| If Ratis closed itself on a hanging disk, the old run's writer could go on while the next run mended the files. | Stopping a run waits for its writer. | Reading only |

After these, `bench/run faults` with a kill of all nodes, two power cuts and an added node had no violation in 70,654 acknowledged events.

### The neighbour attack

An analyst plays a key just after the target's, looks it up, and so has the target's pages cached. A key that nobody played is
then the slower by up to 31 reads. On this disk that was 0.3 ms, inside the deadline. By calculation a network disk with reads of
a millisecond would show it over HTTP, at default settings, on any node that is short of cache.

| Option | Verdict |
|---|---|
| Load a whole run if any of it is absent | Tens of megabytes for each look-up on a node that is short of memory |
| Pad the time once a look-up has waited for the disk | Needs a guess at the disk's speed, and slows every look-up afterwards |
| Issue all of a look-up's reads at once | Hides one key behind the deadline, but not a request that misses it |
| **A seek whose block is cached reads an absent one too** (`ColdPages`) | Kept. It needs no clock, costs what a cold look-up costs anyway, and ends once the run is cached. |

The chance that the played key is the slower went from 0.329 ± 0.074 to 0.510 ± 0.024. A warm look-up pays one `mincore` for
each run: 11 µs became 24 to 37 in separate runs on a shared machine, and a run of 40 MiB adds 23 to 37 µs.

The keys' scratch file was open to the same attack, and is now [read by hash alone](counter-storage.md#look-ups-of-spilled-keys).

### Erasure across a crash

The log is deleted by whole segments. An erasure closes the open one, which may end in entries that are not applied yet, and
then needs a second snapshot. A restart from the first never applied the entry that had asked, so the old day's entries stayed
until the next routine snapshot. By reading, a snapshot copied from the leader could skip that entry too.

| Option | Verdict |
|---|---|
| Erase at every start | Every restart would write every group's snapshot, while the node catches up. |
| Cut the covered entries out of the log at every start | Copies up to 32 MiB for each group, and adds a crash point to recovery. |
| **A file `erasing`, synced before such a snapshot gets its name** | Kept. A start that finds it and covered entries erases again. Before that snapshot, the replay asks again by itself. |

`ReplicationTest` stops a replica between the two snapshots, and failed before. The copied snapshot was not staged.

The same reading showed that only the controller's leader erased an expired day's secret. Its followers kept it until their
logs filled. Now each replica asks as it applies the change. `EnduranceIT` searches all disks for the secrets, and failed before.

### Keys are known by a hash

The first design said that a key's identity is its exact bytes, never a short hash. Counters now use
[103 bits](counter-storage.md#keys-in-memory-three-layouts) of SipHash, under a key that never leaves the servers. Producers get two
other keys. So a hostile producer cannot search for a collision, and can only send more keys.

| Who tries | Chance of a collision in a day |
|---|---|
| Nobody, with 300 million keys | 4e-15 |
| A producer that sends 4.5 million new keys a second, with any of those 300 million | 1e-11 |
| Analysts who look up 2⁴⁸ keys, with one of a target's 120 | 3e-15, which is assumption A6 of the proof |

Ledgers still sum rows by their bytes. Their 32-bit fingerprints are for one listener, and a collision only tightens that listener's caps.

### Checked and found sound

| Subject | Why it holds |
|---|---|
| The flush index | It moves only after the sync, falls at a truncation, and ignores an entry that was truncated while it was written. Ratis commits nothing beyond it. |
| Truncated changes of members | Our log does not report them, but Ratis drops them itself before each append. |
| Purges | They take only closed segments within a synced snapshot, and recovery deletes any that come back. |
| Rewriting a log's last block | Its old bytes are written again as they were, so either version of a sector holds them. |
| Direct I/O that is refused, or blocks over 4 KiB | The file is opened normally. Every sync forces the file either way. |
| A split during a snapshot | The old table is freed only when its last dump ends. |
| Reused memory | The outbox's holds no listener. Dumps leave out the free space of sheets. |
| Readers of a counter | They hold a lock against splits and freeing, and ignore keys that are newer than their history. |
| Fenced tries at a split | The child starts with no fence, but a try for the parent can no longer count the child's listeners. |
| Rough listing bars | They are bounds, so step 5 of the proof is unchanged. |

## A third review

Another model read the product's changes after commit 8e1b903: the twins of a split, the judge's blocks, spilled ids, erasure,
handshakes, the client's window, thread priorities and the slower polls. It found no way to lose or repeat an event, pass a cap,
or change a published value. Each test below failed before its fix.

| What went wrong | Fix | Test |
|---|---|---|
| After a split, the twin of the half that stays got at most one step for each entry of a saturated shard, and so never caught up. While that load lasted, events were judged twice, the child's memory stayed taken, and no other shard of the node could prepare its split. | Once the twin has its image, each entry brings a step with it. | `LedgerMachineTest` |
| A child that was never listed, as after `abandon-day`, kept its listeners in memory until the node restarted. | A first state is kept only while the view expects its child on this node. | `SplitsTest` |
| `create-token` over HTTP refused the role `ingest`, and bad admin bodies were explained with Java's class names. | Roles match in any case, and a refusal names the member. | `IngestTest` |

These were found sound, by reading:

| Subject | Why it holds |
|---|---|
| Replicas with and without a twin | Listeners share only room. A twin is dropped if either ledger lacked it, and the child takes its tables' weights from the parent. |
| Rows added at a block's end | Blocks depend only on the entry and the range, so all replicas cut the same chunks. |
| Keys copied from a batch | Padded lengths are refused before the log, so a key has one encoding. |
| Cutting and merging a resend | Events keep their order and their doubt, and every piece outranks the try that was given up. |
| Waiting to dial | A session that waits is not replaced, so there is one waiter for each connection. |
| A failed write of spilled ids | The counter goes back to its checkpoint. |
| Priorities without privilege | None is below the normal one, so a thread that cannot be raised loses nothing. |

## Still open

- On a saturated node, the twin of a child's half may be a sixteenth of the heap behind at the seal, and its shard pauses until
  it has caught up.
- A disk that ruins a whole sector when the power fails can ruin acknowledged entries in the log's last one. The other copies cover that.

[moves.md](moves.md#room) has what was done about the review's findings on placement, splits and the disk's reserve.
