# L107: members that were written off took the survivor of `declare-lost` back, and a child was lost

**Found by** a model that tested the fix of [L104](L104.md), and had not written it. It is older than that fix.

**How it showed.** Two of a shard's nodes had lost the controller, but still reached the third, whose disk was slow. After it had gone on alone, its voters were the old three again in six of six runs.
In three it got a pending split by snapshot, so it had no state of the child, and the other two deleted their seeds.

**Cause.** The survivor answered the old leader with its leaped term. The old pair then elected a leader above that term, whom the survivor followed.

**Fix.** A replica that is the only member, both by its log and by the controller's word, refuses entries, heartbeats, snapshots and requests for its vote.

**Test.** `LoneSurvivorTest`, which fails without the fix.
