# H80: failovers are slower than documented after outages and in mid-move (open)

**Found by** a model that tested the fixes of [H18](H18.md) and [H58](H58.md), and had not written them. Nothing was lost.

**How it showed.** After one node was paused twice for 6 to 7.5 s, killing another cost 6 to 8 s, where it cost 1.6 s before H18's fix. After real stalls, a failover in mid-move took 12 to 13 s in three of four runs, where 11 s is documented.

**Causes,** from reading the code and the logs.

- A connection's early heartbeats fail after about 4 s, so `Stalls` sees only an outage's end, and takes it for a stall.
- `Inbox.wake` makes a newcomer refuse the very pre-vote that woke it.
- A granted pre-vote makes Ratis take the last leader for valid again, so a leaver that cannot win can block a member that could. With links cut, five members had no leader for the 12 s that were watched. That has had no clean control.

No fix has been tried, and there is no test yet.
