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
