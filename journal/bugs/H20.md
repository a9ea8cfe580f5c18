# H20: a second fault or a power cut stops ingest for minutes

**Found by** the fault runs on real machines. **Open.**

**The wait.** A verdict needs the listener's whole day, so a shard gives none until one copy has loaded. After a power cut no copy has, and after a second fault the last one that had is gone.
Only a faster load shortens that. A third deciding copy would take half as much memory again, and would not help after a power cut. [S8](S8.md) and [H19](H19.md) remove two things that lengthened the wait.

**Events that turn `late`.** Three ways were weighed, and none was built.

| Way | Why not |
|---|---|
| Stop the lateness from running while a shard's log stands still | The ledger cannot tell an event that waited from one that is first sent late. It would count both, and P2 says that an event beyond the lateness is refused. Across midnight it would also put off the listeners' erasure, and under large caps keep more ids than the memory was planned for. |
| Judge by the time of the first try | In a power cut no node sees that try, so the time would be the producer's word. The ids that prove a resend to be no duplicate may be gone by then. |
| Answer `retry` in place of `late` | No later try could end otherwise. |

So the lateness has to outlast the outage. The default is an hour; the runs that refused events had minutes.

**Test.** `KnownLimitsTest.aSecondFaultDoesNotWaitForALoad`, expected to fail.
