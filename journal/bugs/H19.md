# H19: slow disks elected no leader

**Found by** the fault runs on real machines, where a group's terms went from 4 to 18 in 35 s.

**Cause.** A vote is synced before it is given, and Ratis drops one that takes longer than a round of 700 to 933 ms. A vote that took over 1.9 s was refused besides, since a restarted voter's gate waits only so long for a vote that it has forgotten.

**Fix.** While a group has no leader, its time-outs follow the slowest vote, and a candidate tells its voters that time. A vote after the 1.9 s counts once all voters so far have confirmed theirs:
one that forgets after that hears of the term from the others. Ratis has no call to change its time-outs, so they are injected as the log is.

**Seen.** With every sync of three nodes delayed by 1.2 s and the controller's leader killed, there was no controller after 90 s. With the first form of the fix there was one after 21 s, verdicts after 48 s, and a right release after 58 s.

**Failed attempt.** At first each replica learnt the time only from its own votes, and the test failed once in 27 runs.

**Cost.** After one slow vote, a split vote takes longer to repeat.

**Still open.** The shards that had no leader for 12 to 38 s were, as far as is known, waiting for a load, which had the lowest priority and is urgent now: see [H20](H20.md). The stall of 25 s left no logs.

**Tests.** `SlowVoteTest` and `CanvassTest`.
