# The ledger's log and its way to the counters

## One kind of entry

The starting design had entries for batches, times, plans and seals. With a separate seal, the log can hold a time in one minute
while an earlier minute is still open, and every rule has to say which of the two it means. So there is one entry, and it always
carries the time: a time in a later minute is the seal. A seal "overtakes" by being proposed ahead of the queue with no batches,
behind three entries at most. A split is a flag on whichever entry seals.

## Every verdict comes from the log

The starting design let the leader refuse, without logging them, events that its state already shows to be capped or late. A
leader that has been deposed without knowing it lacks the newest ids, and would say `capped` where the truth is `duplicate`. Caps
only tighten within a day, which seems to save it, but not across midnight or an hour's end, nor for a resent id with another key.
A read barrier before each screening would be right. It was not built, because capped events now feed the estimates' tallies and
so change the state too. The price: a capped event costs its 50 bytes of log.

Floods are handled by delay and not by verdict. Once a shard's queue is a quarter full, a listener's events beyond 200 a second
get `retry` and the rest of their batch goes on.

## Pacing entries

An entry costs Raft about 2.3 ms of CPU whatever its size, so a shard under load should write few. A fixed delay would slow
every lone request. The leader allows a burst of 30 entries and then one each 160 ms (125 at first), or sooner when a megabyte waits. A caller
who sends one request at a time would use up the burst and then crawl, so a wait that merged nothing restores it.

## A slow leader

On six one-core machines that differed twofold in speed, one slow node that led two shards held the whole cluster back, with
acknowledgements at 25 s. A leader that has given no verdict within 750 ms for 5 s now offers the lead to a follower that applies
the log as it comes and has not been strained itself for 20 s, so nothing moves when all are overloaded. The preferred node gets the
lead back after five minutes without strain. Asking first also keeps the lead from a restarted copy whose log is whole but not yet
applied, which Raft alone would take for caught up.

## Rows

Rows are summed until they fill a megabyte, or for 2 s, or for 500 ms in the minute's last 2 s. The log's time fixes these points,
so every copy cuts the same chunks, and a counter can change copies in mid-minute. The seal carries half a second of rows at most.
Rows of a future minute wait in the ledger, up to 16 MB; beyond that such events get `retry`.

Nothing waits for the outbox to be synced. The log can make it again, and a snapshot syncs the files that it links to. A reader that finds damage
makes the next append fail, which restarts the copy from its snapshot. Merely skipping the file would have let the next snapshot
link it under a fresh checksum.

## The feed

The timing below was the first; [scale.md](scale.md) has what replaced it.

A request and its answer cost about 0.1 ms of CPU, and at 800 servers each node pulls from every other. Answering as soon as a
chunk exists would be thousands of requests a second on each. So a poll is held until a fixed point of the minute. The points are
12 ms apart for each node in the cluster (1 to 10 s), and the last is 400 ms before the minute ends. That is about 80 polls a second
on a node, and one more round for the seals, which a node gathers for 20 ms. These are calculations; no large cluster was run.

Time-outs cannot find a paused node quickly when polls are held for seconds. Instead, once a minute is over and its seal has not
come for 300 ms, the pull is sent to one more copy as well. Counters ask the leader first, since a follower learns of a commit only
with the next message.

## Splits

Two ways to give a child its state were weighed. Sending it through the child's own log needs nothing of Raft, but pushes hundreds
of megabytes through it. Instead each copy of the parent writes the upper half as the child's first snapshot, [mostly
before the seal](moves.md#why-acknowledgements-waited). The parent waits for the rest, after it has handed on the seal, or a snapshot of the parent could pass the split with the
child's state not yet on disk. Waiting rows stay with the parent, since rows name no listener.

## Rescue

A survivor that restarts without a leader has applied only its snapshot, so it cannot show that its log reaches the published
head. The check before `declare-lost` can therefore prove divergence but not always its absence. Safety does not rest on it:
counters refuse any chunk that does not extend their cursor.

## Bugs found

The reference model and the twin that is rebuilt from images found none in the state machine in 400 seeds. One seed failed because the
reference did not know that a shard answers `retry` before its first minute. Reading the code again found these:

- A copy with no state yet answered polls at once and named the leader. While that leader was under suspicion, a counter would have
  asked the same copy in a tight loop.
- Nothing bounded the listeners' memory, so a node would have been killed, and again after each restart. Leaders now answer busy once
  listeners take two thirds of the machine's memory.

## Dividing a node's memory

| Replica | Its slots | When it has to lead |
|---|---|---|
| Leader | Get memory first. If they do not all fit, the slots of as few shards as possible take turns, and their events wait for the disk. | |
| Warm follower | Are all open, and follow the log. Only the successor warms up, if twice the memory that it needs is free and its node has processor time to spare. On a node of eight or more processors, which opens slots side by side, it stays cold while the shard needs between 16 MiB and 48 MiB for each processor, up to 1.5 GiB. | It judges after one commit. |
| Heir: the preferred leader, or a follower that has been offered the lead or has been without a leader for 1.5 s | Get memory before other followers' slots. If the leader is merely slow, that must have lasted 10 s. | It accepts once it is warm. If it gets no memory, it accepts a planned handover after 8 s, and never relieves a slow leader. |
| Cold follower | None is open. | It first opens them from its files. |

A node divides its memory twice a second. Leaders and heirs leave a 32nd of it free, and other followers an eighth. A node that is full
even so hands over the shards that it leads, as does one without the day's catalogue or prices. A shard refuses events for lack of memory only if none of its nodes can lead.

A node that starts loads the shards that it should lead first. Its other large replicas log and vote, but load only once those shards' slots
are open, or after 30 s. So after a power cut each node opens its own share of the listeners.

Elections can still give one node too many shards. A node whose shards' slots do not all fit gives some of them to other
leaders, even cold ones: after 1 s those for which it only stands in, and after 10 s its own. Another node takes a large shard only if the
slots fit, if the present leader is even shorter of memory, or if that leader cannot go on at all.

A cold replica that wins an election passes the lead straight to the preferred leader or the successor, if one of them works. The
controller gives a node's large shards as many different successors as it can, if need be by trading replicas between shards. In a
cluster of a dozen nodes, each survivor then opens at most one of a dead node's shards.

## Sizes of the stored parts, and limits on intake

| Part | What it is |
|---|---|
| Slot | One day's listeners in a range of hashes, in one flat region of memory. It holds their spent points, their plays, and a Bloom filter of their event ids. A slot that grows past 24 MiB is halved. |
| Run | A file of committed effects, sorted by slot. As in the log, they are packed 128 at a time, without the bits in which they all agree. |
| Image | A slot's listeners and filter, as a file |
| Checkpoint | The work of sorting a slot's newer effects by listener and merging them into a new image. Every replica makes its own, and checks the caps on the way. |
| Id file | The event ids that checkpoints took out of the runs |
| Raft snapshot | A small state, and hard links to the files above. It is cheap because those never change. |

A leader lets in about as many bytes as it has lately answered in a second, which is its *credit*, and queues half as much again.
It answers `busy` to the rest before it has read them, and clients then send smaller batches. It never gives up on a batch that its judge
has, since the batch would be judged all the same, and then once more as a resend. The credit lies between 768 KiB and 5.25 MiB, and only
an answer that took over a second lowers it.

| Backlog | Limit | It slows a shard if it is on | Metric |
|---|---|---|---|
| Entries not applied, or effects not written | 32 MiB | The leader, or a follower that its majority needs | `hushcount_ledger_unapplied_bytes` |
| Effects that are overdue for a checkpoint | Half the slots' memory, and at least 64 MiB | The same | `hushcount_ledger_overdue_bytes` |
| The same, over all of a node's replicas | A quarter of the node's memory | Most of the shard's nodes. One such node hands over the shards that it leads, once it has been 60% over the limit for 30 s. | The same |
| Counters that do not keep up | 2 s, or 10 s while they recount after a start | Most of the shard's nodes | `hushcount_counter_behind_seconds` |

The allowed rate falls from 64 MiB of batches a second at the limit to 256 KiB at twice the limit, which counters reach at 8 s, or at 70 s in a recount. `status` names them from 10 s on. Intake stops
altogether only when the leader has 64 MiB of unwritten effects. Counters that are down slow nobody.
Judged entries that wait for room in their logs may take a 32nd of a node's heap, beyond which the rest of a round gets `retry`.

## When a follower counts as slow

| The follower | What happens |
|---|---|
| Needs over 3 s to catch up, for 10 s | `status` and `hushcount_ledger_lagging_copies` name it. |
| Stays so for 20 s more, or is up but left out of the voters that long | Its copy moves to another node, if one has room and the other two copies are sound. One that is still loading gets five minutes. |

For the next 15 minutes, moves pass that node over, and its counter copies that fall behind move away too.

Such a follower slows nobody, unless the cluster has no node that could replace it, as with three nodes. There, a follower that keeps losing
ground sets the pace of the intake, until it has kept up for 10 s. It does not if it came back less than a minute ago, is silent, has
stalled for 20 s, or takes under 4 KiB a second.

## The time by which a node erases

Erasing too early would forget ids that are still needed. The end of a day is *agreed* if it follows from today's plan, and from a time
that most clocks of the shard or of the controller have reached. Only that enters the log. A node that lacks either guesses:

| The node | Goes by |
|---|---|
| Hears too few clocks | The last agreed time, carried forward by its monotonic clock, but not beyond its wall clock. A pause or a jump counts as 10 s, and in full after a minute with no agreed time. While a log ends in uncommitted entries, which the other replicas may still need, the logs' keys go by the 10 s. |
| Has restarted, and hears too few | The same, from the time that it notes on its disk once a minute. After 20 minutes down, it erases 20 minutes late. |
| Has not seen today's plan | The lateness of the last settings that it saw. After its time has leapt, it first waits a minute for the plan. |

A guess can be wrong, as when the lateness was raised while the node was away. A replica that has erased more than is agreed gives no
verdicts and declines to lead. Once all of the shard's replicas work, it is deleted and refilled from the leader, one such replica at a time.
Only if none has the day do its events become `late`. Listeners that an earlier release stored are
[erased in another way](../docs/guides/upgrading.md).
