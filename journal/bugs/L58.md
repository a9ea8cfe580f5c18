# L58: the six hours' guard on expiry was lost with the leader

**Found by** a model that tried to break the fix of L28 / N6, and had not written it.

**How it showed.** All clocks leapt 2 days and 10 minutes, and the controller's leader restarted during the catch-up. Seconds later a day that had just ended gave 410.

**Cause.** `ExpiryGuard` remembered a gap for one term. A new leader that saw a lag under two days expired at the next midnight that it caught up with.

**Fix.** The minutes that are left of the wait are in the controller's log, written before the first release after the gap. Each leader counts them down by its
monotonic clock. A time of day would not do, since a second, smaller leap would end the wait.

**Cost.** One entry a minute for six hours. A change of leader adds up to a minute, and the expiry that was put off then waits for midnight or for six hours of that term.

**Tests.** `ExpiryGuardTest.aGapOfDaysBindsTheNextLeaderToo` and `leadersThatFollowEachOtherShareTheWait`. The tester's script now keeps the day, with and without the restart.
