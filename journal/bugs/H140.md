# H140: a slow follower is kept until its shard needs it (open)

**How it showed.** In [the whole day](../whole-day.md#the-whole-day) on 246 servers, the machine that led ledger 278 was lost. Events and releases then waited 470 s, and went on with no operator.

**Cause, as far as it is known.** One of the two other copies was on a machine whose host took 30% of its core. That node had given up all its leads, and had been behind for a quarter of an hour, in the end by 1 GB of effects.
A backlog slows a shard only if its majority needs that copy, and the controller moves no copy for a backlog. So the shard had in effect only two copies before the loss. Afterwards the new leader answered `busy`, and a third copy became a voter only 448 s later.

**Not traced.** The slow node had no idle time during the whole stall, although the cluster took no events, and its backlog had not shrunk after three minutes. Over two fifths of its time was the kernel's. Another such node had received half as many bytes again as its neighbours.
The guess is that resent log entries, or rows for its counters, keep such a node from its checkpoints.

**What should mend it.** The controller should replace a copy that stays behind, as it does a dead one, while the shard's other two are sound.

**Tests.** None. It has not been reproduced on one machine or in the simulation.
