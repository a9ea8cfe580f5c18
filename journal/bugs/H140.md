# H140: a slow follower was kept until its shard needed it

**Found by** [the whole day](../whole-day.md#the-whole-day) on 246 servers. A model that had not written the code then showed it on one machine.

**How it showed.** The machine that led ledger 278 was lost, and events and releases waited 470 s. One of the two other copies was on a machine whose host took 30% of its core, and had been behind for a quarter of an hour.
On one machine, a node of four could receive only 4 Mbit/s. Killing another then cost 35 s to over 75 s, and `status` had named no problem.

**Cause.** A backlog slowed a shard only if its majority needed that copy, and the controller moved no copy for one. Nothing measured what a follower had yet to receive. So the shard had in effect only two copies before the loss.

**Fix.** The leader measures each follower's lag and speed, and holds intake to the pace of one that loses ground. The controller replaces a copy that stays behind. [slow-followers.md](../slow-followers.md) has the design and the runs.
Three twins went with it: a member that is up but left out of the voters was never replaced, nor was a slow node's counter copy, and `maintenance begin` overlooked a slow follower.

**Cost.** A slow node now slows its shards, for about 40 s where another node can take its copies, and for as long as it is slow where none can. Naming and replacing a slow follower wait for level 5.
With three nodes on one saturated disk, [the rate taken](../full-pipeline.md#beside-400) was a little lower than 4.0.0's. That run had other fixes too.

**Tests.** `SlowFollowersTest` for the pace, `SlowFollowerTest` for the measure on Ratis, and `LaggingCopiesTest` for the controller.
