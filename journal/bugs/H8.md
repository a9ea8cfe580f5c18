# H8: a slow or stuck newcomer blocked every shrink

Seen on real machines, where a shard had no leader for 290 s. A model that tested replication, and had not written it, showed it with a newcomer that could not write a snapshot.

**Causes.** A dead node was left out of the move's target, so the shrink waited for the newcomer. And while a newcomer catches up, Ratis starts no other change, and gives up only on one that is silent.

**Fix.** The present members are seen to first: a dead one is left out, and one that stays is taken back, before the move goes on. Any other change or hand-over calls off the one under way. Ratis has no call for that, so the leader stops
reporting the newcomer's answers, and Ratis gives up after 1.9 s, which was 8.4 s. The newcomer keeps what it has copied.

**Giving up.** The controller calls off a move that has lasted ten minutes, unless the copy has nowhere else to be, and passes that node over for as long (`SlowNewcomers`).
Each further try gets twice the time, so a node that is only slow is filled in the end. The cost is that its first try may be wasted.

**Tests.** `MembersTest.aStuckNewcomerHoldsUpNeitherAShrinkNorAReturn`, four rows of `VoterRuleTest`, and `SlowNewcomersTest`.
