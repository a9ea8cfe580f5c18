# A3118: a suspended machine leaves its outage unmarked

**Found by** a model tester of [A3112](A3112.md)'s fix.

**Promise.** The cluster adds an incident "for the minutes in which it was down itself", if their events are late (`reference/http-api.md`).

**Steps.** Freeze a cluster of one node at 22:00. Wake it with its wall clock at 01:00 and its monotonic clock nearly where it was, as after Linux's suspend. A signal and a faked clock stood in for a real suspend.

**Expected and got.** The evening is marked. There is no incident, and an event of 22:30 is `late`, in 2 of 2 runs. **Control.** If the node is killed for those hours, they are marked.

**Cause.** `Outages.mark` takes minutes that the steady clock did not see to have taken no time. That holds for a clock that is set, but not for machines that all slept.

**Idea for the fix.** Mark such minutes too. An operator can remove a false mark, while nobody notices a missing one.

**Fix.** The exception is gone: minutes that the clock skips are an outage like any other. The time since boot would tell a suspend from a leap on Linux, but not a paused virtual machine, and there is no need to tell them apart.
A clock that leaps to the right time has refused those minutes' events as `early`, and one that leaps to a wrong time publishes them empty.

**Cost.** A trial that skips hours by faking the system's clock gets incidents. A test clock still gets none.

**Test.** `OutagesTest.aLeaderThatWasPausedOrSuspendedMarksThatTime`. `Outages` no longer sees the steady clock, so the test of the former exception is deleted.
