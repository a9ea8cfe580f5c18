# O2104: beside a dead node, a slow follower was neither replaced nor waited for

**Found by** a model that tested 6.0.0 under load and faults, and had not written it.

**How it showed.** One node of four was dead, and another could receive only 4 Mbit/s. It fell 32 MiB behind, and after one more kill events waited over 60 s.

**Cause.** A follower was excused from setting the pace whenever the roster had more nodes than the shard. That counts dead, drained and full ones.

**Fix.** It is excused while its own copy is moving away, and for 45 s before that, in which the controller usually begins the move. It gets those 45 s only if some other node holds a ledger. Falling silent no longer begins them again.

**Cost.** While many followers are behind, the controller waits five minutes with their moves, and they now slow the intake meanwhile. In the run on 258 servers, one follower was named for a minute or more, after the kill of all.

**Tests.** `SlowFollowersTest.oneWhoseMoveNeverBeginsSetsThePaceAfterAll` and `fallingSilentNowAndThenIsNoExcuse`.
