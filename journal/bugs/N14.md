# N14: a ledger without a majority erased no listeners

**Found by** a model that followed the runbook and had not written the code.

**How it showed.** One node of three ran on. Two hours past midnight plus the lateness, its log still held a listener's event. With all three running, it was erased.

**Cause.** Erasing was only an entry in the log, which needs a leader ([N9](N9.md)). A lone copy cannot simply drop the listeners: the end of its log may be acknowledged
without its knowing, and judging those entries takes the listeners' caps and ids.

**Fix.** The leader now [logs rows beside the effects](../judging-once.md), so no entry needs the listeners to be counted. Erasure destroys [a day's keys](../ledger-files.md), and needs no leader, memory or room.
`RememberedHorizon` keeps the lateness, the groups and the last trusted time on disk, so it needs no controller either. [Replication](../../docs/internals/ledger.md#erasing-listeners) has the rules.
A day that an older format began is erased by [rewriting the log](../older-day.md).

**Limits that stay.** A node that restarts alone is late by its downtime, and up to a minute for each restart: a restart after the horizon looks the same as one before it with a clock that is ahead.
A node with an old view goes by the last lateness that it knows, even if that was raised meanwhile. The older format's day has [limits of its own](../older-day.md#limits).

**The first fix, in 3.0.0, was folding.** A copy applied its whole log, forgot the days that were over, and kept the result in place of its snapshot and log. The end of that log might not be committed, so Ratis
could not run on a fold, and the folds held an election of their own. That brought the stalls [H79](H79.md) and [H89](H89.md). It did not work within a split, or without a controller, memory or disk.
Folding without a controller was tried and not kept: it erased up to two days late, and stalled a shard in 3 of 3 cold starts after a split.

**Designs that were dropped,** on paper.

1. *Delete the copy, or erase only what is known to be committed.* Both can lose acknowledged events.
2. *Run Ratis on the fold.* A member with another end of the log could be elected, and counters would see two histories.
3. *Let the replica count as emptied, and keep the fold for `declare-lost`.* A partition across the horizon would no longer heal by itself.
4. *Go on from the newest fold once all voters have folded, with no votes.* Counters could take its rows while one disk held them, and emptying that disk would fork the history.

**Folders that were set aside.** A machine that joined anew kept its former member's listeners in `removed-*` for good. It now destroys their keys at each start (`JoinedFolderTest`).

**Freed blocks.** Raft deleted a moved shard's keys without overwriting them. Doing that as a snapshot is deleted was rejected on paper: a follower that is fetching it would take the day for erased.
So `LeftKeys` links to each key first, and overwrites it once no folder has it and no node is copying, or else at its day's end. If the disk is too full for the link, the deletion goes on with a warning. `DeletedReplicaTest` shows it.

**Memory.** A log without a leader kept its uncommitted entries cached in plain. Each day's erasure now empties that cache (`EncryptedLogTest`). The heap's garbage is not overwritten.

**Tests.** `KeyErasureTest`, `RememberedHorizonTest`, `HorizonTest`, `OlderDayTest`, and `LeaderlessErasureIT` on real processes.

## In 7.0.0

**A node that restarts alone** now goes by its own clock after five minutes, if a time daemon has set it. The kernel's word tells a long outage from a clock that is ahead, as in [L28](L28.md).
A misled daemon can then erase that copy early, and the others refill it. The test is `RememberedHorizonTest.aloneItAlsoEndsADayThatPassedWhileItWasDownIfItsClockIsSet`, which was the expected failure.

**A node that is down** was to be covered by wrapping each day's keys under one that the controller's members hold in shares, two of which open it. That cannot keep the other promises in a cluster of three:

1. If one node is dead, one is emptied and the third has restarted, `declare-dead` loses nothing (`DeadPeerIT`). The day goes on, so the survivor knows each listener's spending and ids.
2. All that it had was its own disk and the order, which holds no secret. So that disk alone yields the day's listeners.
3. A stopped disk does not change. Whoever has it after the horizon can set a clock back, and do the same.

So a stopped disk is unreadable only if that recovery is given up. [The experiment](../../experiments/key-shares) took the survivor's keys away in that drill, as one share would. After `declare-dead` the cluster took no events for the two minutes that the test waits. It ran once.
We keep the recovery, since losing a day is worse than a disk that the operator must wipe. The shares themselves were not built, and this argument has had no second reader.

**Not tried.** The argument does not cover nodes outside the controller, in clusters of more than five. Their keys could be wrapped under one that each of the controller's members has whole. Such a node could then read its log only once a member has answered, which would slow every start.
