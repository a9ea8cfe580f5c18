# L58: the six hours' guard on expiry is lost with the leader (open)

Found by a model that tried to break the fix of L28 / N6, and had not written it.

- **How it showed.** All clocks leapt 2 days and 10 minutes, and the controller's leader restarted during the catch-up. Seconds later a day that had just ended gave 410.
- **Cause.** `ExpiryGuard` remembers a gap for one term. A new leader that sees a lag under two days expires at the next midnight that it catches up with.
- **Not attempted.** The gap belongs in the replicated state. Judging by the new leader's lag is not enough: at the last midnight of a catch-up it can be minutes.
- **Test.** `ExpiryGuardTest.aGapOfDaysBindsTheNextLeaderToo`, marked `@KnownBug`.
