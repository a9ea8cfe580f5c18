# Finishing a day of an older format

Formats 1 to 3 log events, and their filters cannot be listed, so their open day ends under its own judge. Deleting storing copies and folding took two things from that day: a bound on its memory, and
[erasure without a leader](bugs/N14.md). The choices below were made by reasoning, and nothing was timed.

## Erasing without a leader

The end of a copy's log may be acknowledged without its knowing, and only judging it yields its rows. So the copy must judge before it erases.

| Option | Verdict |
|---|---|
| Keep folding for that day | It keeps [H79](bugs/H79.md) and [H89](bugs/H89.md), and fails within a split. |
| Encrypt the events under the day's key | Destroying the key would lose acknowledged events that the copy had not applied. |
| Have the leader judge the older tables first, and log rows too | A lost term would mean loading the whole state again, for minutes. The earlier release's log would still be plain. |
| **Replace each entry by its rows, in place** | Chosen. It was once dropped because an entry after midnight also changes the open day's listeners. Finishing entries begin no new day in the older tables, so that no longer holds. |

Judging is deterministic, and by Raft's log matching all copies that hold an entry have the same ones before it. So they replace it by the same rows. Terms and indexes stay, and Ratis runs on the result as before.
`LogEraserTest` checks that every mix of an old prefix and a rewritten suffix gives the same chunks, which covers a crash during the rewrite.

The opposite mix cannot work: a copy that has erased cannot judge an event that a longer log brings. It could wait for the leader's snapshot, but would by then have helped to commit an entry that only the leader can judge.
So it refuses to store such an entry (`ErasureNote`). The holder of the longer log erases 10 s later, and then sends rows.

It was run once on five processes with two rollups. Release 3.0.0 took 3 million events and was killed, and this one took a million more. Two nodes were then killed, the clock passed the horizon, and a third node
was killed and restarted. Both lone copies erased, and after all nodes had returned, the release summed to exactly 4,000,000.

## Memory

All three copies load, where 3.0.0 loaded two. Its guard took 430 lines, and asked other nodes how far their copies were. `LoadGuard` goes only by a copy's place among the members, and by whether its shard has a leader.
It unloads a copy by restarting the replica, which costs a pass through the restart gate and needs no role in Raft.

## Limits

- Rewriting takes the memory to load the copy, and the disk for a second log. An entry whose deflated rows exceed 4 MiB cannot be rewritten.
- If the older tables hold two days, they are erased together, since the later one must go on being judged against the earlier one's ids.
- A node that has had no controller since the upgrade knows neither the lateness nor whose clocks to ask.
- From reading the code: a copy that takes an erased snapshot while its own log has events beyond it cannot apply those, and waits for a later snapshot.
