# H79: folds could wait for ever where a group had healed by itself

**Ended** with folding: a copy that [erases without a leader](N14.md) now stays an ordinary Raft replica. The election below remains only to open folders that 3.0.0 left folded, and then needs all copies to answer, as any upgrade does. The rest describes 3.0.0.

**Found by** two models that tested the fix of [N14](N14.md), and had not written it. That fix brought it. Neither saw an event lost or counted twice.

**How it showed.** Each case needs a shard without a leader past midnight plus the lateness, and a second fault. Each healed within a minute without folding.
`status` suggested `declare-dead` or `declare-lost`, which were not needed.

| Second fault | Cause | Fix |
|---|---|---|
| After a power cut, one link is cut | The election lacked the restart gate's relays. | `FoldSurvey` asks, and collects votes, through those that answer. Snapshots are copied only from a node that answers directly. |
| The best-placed fold answers, but cannot call | The others deferred to it with no end. | Each fold that could win waits 8.4 s for each that is better placed, and then stands (`FoldRule.turnsToWait`). |
| One copy has folded, and another cannot read its log | Folds did not answer `SpareRule` ([L71](L71.md)). | It asks them. They count only where the intact copies that answer meet every majority. |

The model that fixed these found two more behind the second. A fold that cannot call brought no testimony to the others' restart gates, so a gate that has waited 14 s now asks for it.
And a winner waited for ever for a voter that could not copy, so it now stands again if a fold that has not voted for it answers.

`status` no longer suggests `declare-dead` while all nodes of the unsealed shards are up, and a fold says which step it waits for.

**Who may win.** A majority that has kept running may now pass over a newer fold. The old rule allowed the same if that fold's answer was lost, so no new outcome is possible.
A relay could deliver a ballot after its voter had restarted on an old disk, which a direct connection cannot. So a ballot quotes a number that the voter drew at its last recovery.

**What is left.** Each of these ends when the fault does.

- After restarts, a fold that can call but cannot be called holds up the election. The gate takes testimony in that case. Here the votes, and perhaps the snapshot, would have to go the other way too.
- From reading the code: a copy that has lost its files while its node ran is no voter beside a single fold, so that pair waits for the third. Counting it would change who may win.

**A doubt, from reading the code.** A ballot may take 8.4 s, and a restarted fold votes at once. With more than three voters, one that is rolled back to an image with a fold within that time could vote in an earlier term.
Two elections would also have to overlap across a partition. No test has shown it.

**Cost.** Nothing on an event's way. Passing over a fold takes 8.4 s. A gate that has waited 14 s, and a replica with an unreadable file, make one more call to each silent member.
The messages `RAFT_FOLD` and `RAFT_DETOUR` changed; neither was in a release.

**Tests.** Five cases of `FoldTest` fail without the fix, and `foldsThatRestartGoOnBesideOneThatNobodyCanCall` is expected to fail. `UnsealedAdviceTest` has the advice.
`FoldSoakTest` replaces `FoldTest`'s random case, with five voters, more faults and a check for two histories. It found nothing in 480 rounds, from 24 seeds.
