# H79: folds can wait for ever where a group healed by itself (open)

**Found by** two models that tested the fix of [N14](N14.md), and had not written it. That fix brought it. Neither saw an event lost or counted twice.

**How it showed.** Each case needs a shard without a leader past midnight plus the lateness, and a second fault. Each showed in two of two runs, and healed within a minute without folding.

| Second fault | Cause, from reading the code |
|---|---|
| After a power cut, one link is cut | `FoldElection.survey` lacks the restart gate's relays, and the copy that hears everybody defers to one that cannot win. |
| The best-placed fold answers, but cannot call | `FoldRule.shouldStand` defers to it with no end. |
| One copy has folded, and another cannot read a file of its log | Folds do not answer `SpareRule`'s survey ([L71](L71.md)), and their election waits for that copy. |

The first two end within 5 s of the link's repair, and the third once the unreadable copy is emptied. `status` suggests `declare-dead` or `declare-lost`, which are not needed.

**Why N14's fix stays.** One finder advised keeping it, the other mending it or taking it out. Keeping listeners breaks a promise of privacy after one fault, and this costs time after two.
No fix has been tried, since it changes who may stand.

**Test.** `FoldTest.foldsThatRestartBesideOneCutLinkGoOn` is expected to fail. The other two cases have no test.
