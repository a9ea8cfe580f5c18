# N14: a ledger without a majority erases no listeners (open)

**Found by** a model that followed the runbook and had not written the code.

**How it showed.** One node of three ran on. Two hours past midnight plus the lateness, its log still held a listener's event. With all three running, it was erased.

**Cause.** Erasing is an entry in the log, which needs a leader ([N9](N9.md)).

**Why it is not fixed.** Three designs were worked through, and none was built.

1. *Delete the copy.* It may be the last one of acknowledged events, from which `declare-lost` goes on. Even where only `abandon-day` can end the halt, it may hold the last rows of an agreed minute.
2. *Erase what is known to be committed.* A follower does not know whether the end of its log is committed, and that end may be acknowledged. Judging it, or an entry that a returning
   member brings, takes the listeners' caps and ids. Without them the copies would count differently.
3. *Replace each entry by its rows.* That would keep both promises, but makes the log's contents differ between members and needs every storing copy to load. It also lets one node's clock
   destroy an open day's caps, where erasing now needs most of a group's clocks.

So in this log's format, a lone copy cannot both forget its listeners and keep its acknowledged events, and it keeps the events. It erases once the shard has a leader, also by `declare-lost`, or at `abandon-day`.

**Test.** `LoneCopyErasureTest`, expected to fail.
