# Moving and splitting shards

## The move that never finished

`MembershipIT` drains three nodes and adds one within 3 s. In one run of four, three newcomers stayed at "catching up to
entry N" for good, while releases went on.

The first guess was a node that is given a shard again just after removing its copy. The failed run's files refuted it:
one stuck newcomer had never held the shard, and every newcomer's vote file still showed term 0, so no leader had
ever reached it. Reading the code for a leader that stops talking found nothing. Three copies of the test at once all
failed, and a thread dump showed the cause at once: the leader was still trying to add another node, which had been
drained a second after it was chosen.

Ratis allows one change of members at a time, and gives up on a silent newcomer after a time-out. But it looks at that
time-out only when the newcomer answers, or when the leader has had nothing to commit for an election time-out. Under
load neither happens. So any move whose new node died or was drained blocked all later moves of that shard, until the
next change of leader. The soak test had missed it, because its moves always kept their target.

The appender now makes Ratis look after each failed heartbeat to a newcomer. `MembersTest` stages the case and fails
without the fix, and the soak test now calls moves off.
