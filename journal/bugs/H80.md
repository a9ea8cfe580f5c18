# H80: failovers were slower than documented after outages and in mid-move

**Found by** a model that tested the fixes of [H18](H18.md) and [H58](H58.md), and had not written them. Nothing was lost.

**How it showed.** After one node was paused twice for 6 to 7.5 s, killing another cost 6 to 8 s, where it cost 1.6 s before H18's fix. After real stalls, a failover in mid-move took 12 to 13 s in three of four runs, where 11 s is documented.
With links cut, five members had no leader for the 12 s that were watched.

| Cause | Fix |
|---|---|
| A silent connection breaks after about 4 s. The calls on the next one saw only an outage's end, and `Stalls` took it for a stall. So did calls to a leader, which begin only once it is missed. | A call is not timed if that member's last one failed, or if it led and has been unheard for over 4.2 s. |
| `Inbox.wake` speaks for the last leader, so a newcomer refused the very pre-vote that woke it. | It forgets that leader again. |
| Ratis restarts a follower's one timer with each pre-vote that it grants. That made the last leader valid again, so the next candidate was refused. A candidate that kept asking also kept its voters from standing. | A voter that grants a pre-vote forgets its leader. Only a candidate's first one in a term restarts the timer (`PreVotes`). |

Pre-votes decide no election, so the changes cannot elect a leader that lacks an entry. Never restarting the timer would be simpler, but a candidate on a slow disk needs that time to sync its vote ([H19](H19.md)).

**Seen** on processes, on a machine that others kept very busy.

| Case | Before | After |
|---|---|---|
| Three nodes. One is paused for 6.5 and 7.2 s, and another is killed. Time to verdicts: | 9.6, 10.8 and 8.3 s; 1.7 s without the pauses | 0.9, 1.3 and 1.1 s |
| Five nodes. The controller's leader is killed, and three of the rest reach only the fourth. Time to a controller: | 14.9, 1.0 and 7.1 s | 0.9, 2.8 and 3.4 s |

For the failover in mid-move, four of five idle nodes were each stalled twice for 2.5 s. The fifth was then drained, and one of the four killed 0.7 to 2.5 s later.
Verdicts came after 7.3, 7.2 and 8.2 s, within the documented 11 s. The moves had begun by each kill, but may have been over before the later ones.

**Cost.** Four more private members of Ratis are used. A stall that follows a failed call is not counted. A candidate that cannot win, as with cut links, can still delay its voters once in each term.

**Tests.** `PreVoteTest` and `StallsTest`.
