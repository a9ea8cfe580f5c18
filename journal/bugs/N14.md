# N14: a ledger without a majority erases no listeners (open)

**Found by** a model that followed the runbook and had not written the code.

**How it showed.** One node of three ran on. Two hours past midnight plus the lateness, its log still held a listener's event. With all three running, it was erased.

**Cause.** Erasing is an entry in the log, which needs a leader ([N9](N9.md)).

**Why it is not fixed.** Five designs were worked through against the code, and none was built. None is shown to be impossible.

1. *Delete the copy.* It may be the last one of acknowledged events, from which `declare-lost` goes on. Even where only `abandon-day` can end the halt, it may hold the last rows of an agreed minute.
2. *Erase what is known to be committed.* A follower does not know whether the end of its log is committed, and that end may be acknowledged. Judging it, or an entry that a returning
   member brings, takes the listeners' caps and ids. Without them the copies would count differently.
3. *Replace each entry by its rows.* That would keep both promises, but makes the log's contents differ between members and needs every storing copy to load. It also lets one node's clock
   destroy an open day's caps, where erasing now needs most of a group's clocks.
4. *Fold the whole log into a snapshot without listeners, and stay a member.* The snapshot would cover entries that may not be committed, and Ratis takes a snapshot's entries for committed.
   A returning member with another end of the log could then be elected, and counters would have two histories. Folding only a log that is known to be committed would pass the test,
   but not help under load, where the last entries hold events.
5. *Fold it into a file beside the replica, which then counts as emptied.* Only `declare-lost` would use that file, so consensus is unchanged, and the longest of two copies loses nothing. This is the one to try.
   But a partition across the horizon would make every copy fold, and a fault that heals by itself today would need `declare-lost` for every shard. It also needs a replay that feeds no counter and seeds no child,
   memory for a storing copy, a survivor check that reads the file, and a way to run on a restarted node, which opens no ledger without the controller.
   Its clock would have to be the log's last time plus monotonic time, beside the wall clock.

So in this log's format, a lone copy cannot both forget its listeners and keep its acknowledged events, and it keeps the events. It erases once the shard has a leader, also by `declare-lost`, or at `abandon-day`.

**Test.** `LoneCopyErasureTest`, expected to fail.
