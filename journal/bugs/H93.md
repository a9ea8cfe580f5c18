# H93: a group held election after election during a move

**Open.** `LastingFaultTest`'s case 14 failed in one run on a busy machine, and passed in the runs before it. The test is unchanged.

**How it showed.** Of `a`, `b` and `c`, the follower `b` failed to read, while `a` was to be replaced by `d`. In about 40 s the term rose from 2 to 72, and no write was acknowledged. `a` and `c` ended as followers
with equal logs, fully applied, and settled members. `d` had a snapshot and was still in term 2, so no later leader had begun to add it. Nothing was seen to be lost.

**The cause is not known.** A leader that is to leave offers its lead to `c` at every heartbeat (`RatisRun.changeMembers`), and takes no writes meanwhile. If `c` lost each of those elections, or lost the lead at once,
`a` would be elected and offer it again. Nothing in `VoterRule` makes `c` hand it back. `PreVotes` and the changes to `Stalls` are new since 3.0.0, and are the first places to look.
