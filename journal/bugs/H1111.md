# H1111: producers resumed slowly after a leader had refused everything

**Found by** a model that read the Java client after a [fault check](../fault-checks-6.md#the-waits), where goodput stayed at a third for 15 s after a power loss. That run was not repeated, so this is only its likely cause.

**Cause.** A new leader answers `busy` to tries of any size until it is ready. Each such answer lowered the size that the client took for safe, down to 512 events.
From there it grew by a quarter for each answer, so it took 16 answers to reach 16,384 again.

**Fix.** Only the first failure after a verdict lowers that size. The tries during the trouble are as small as before.

**Test.** `DispatcherTest.batchesAreSoonLargeAgainAfterALeaderHasRefusedAllForAWhile`.
