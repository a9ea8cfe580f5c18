# H913: a graceful restart slowed a shard to a tenth

**Found by** a model that stressed 5.0.0, and had not written it.

**How it showed.** About 15 s after one of three one-core nodes had restarted, goodput fell under 10% for about 10 s.

**Cause.** A node that has just started is slow until its code is compiled. Its leaders took it for a follower that loses ground, and held the intake to its pace.

**Fix.** A follower that came back less than a minute ago sets no pace. Nor does any follower that another node could replace. [overload.md](../overload.md#followers) has the reasons.

**Cost.** A node that comes back and stays slow is a minute's deficit behind before it sets the pace.

**Test.** `SlowFollowersTest.oneThatHasRestartedSlowsNobodyWhileItWarmsUp`.
