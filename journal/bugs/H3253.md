# H3253: 258 servers had not recovered three minutes after a kill of all

**Found by** a model's [run on 258 servers](../scale-7.md#where-the-time-goes), once, at e4907f37. Counts were right. **It is only partly mended.**

**How it showed.** Verdicts came after 82 s, but the cluster took 3.0 of 4.5 million events a second until the load ended. The next release came after 242 s.

**Cause.** The leader that refused batches did ask for relief, but its followers were saturated too. About thirteen servers, in groups that shared shards, spent minutes on sending rows to the recounting counters.
One sent 30 to 55 MB a second for four minutes, about 9 GB, when its ledgers' rows were 0.3 GB. Its busiest threads read rows from the disk and sent them.

A receiver granted a new credit whenever it added a stream or found the sender late, and each credit names all streams. A sender with a queue had spent the earlier ones already, so it sent the same rows again, and became later still.
That is in 6.0.0 too. The first guesses, a second lead and the hold on moves after a restart, made it worse at most.

**Fix.** After a late answer a sender gets one credit at a time, until an answer is prompt.

In the simulation, 18 nodes restart, and three send their rows through one queue. The figures are the megabytes that those three sent, and the seconds by which the next minute was late.

| Cells; the queue's MB a second | Before | Now |
|---|---|---|
| None; 4 | 875; 44 | 411; 19 |
| Of six; 2 | 320; 28 | 139; 12 |
| Of six; 1 | 396; 69 | 191; 40 |
| Of nine; 0.4 | 240; 144, and the minute after the next was not counted in time | 150; 72 |

**What failed.** Slow processors alone did not show it there, since requests then wait as long as answers. Allowing two unanswered credits gained a third at best, since each late answer still brought another.

**What is left.** Late rows are asked of all three copies, so three slow ones each send them. Answers that take over 10 s are lost and asked for again.
[On 258 servers](../slow-leaders.md#on-258-servers) that work now ended two minutes after the kill, and releases had caught up after 188 s, not 316. But events still waited up to two minutes, and the cluster took 3.9 of 4.5 million a second in the third.

**Cost.** A new stream on a slow link waits for the answer that is under way.

**Test.** `ShuffleTest.slowNodesSendNoRowOverAndOverAfterARestartOfAll`. `threeSlowCopiesShareTheWorkOfARecount` is a known bug.
