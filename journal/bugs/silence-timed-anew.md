# A re-elected leader broke off a repair for a minute

**Found by** `MembershipIT`, in CI on an overloaded machine.

**How it showed.** The controller's leader lost its term just as it began to rebuild a dead node's copies, and won the next one 2 s later. The last 12 of 36 counter copies began to move a minute after the others.

**Cause.** Each term timed every node's silence from zero. With a new term every minute, no repair would ever have begun.

**Fix.** A node that leads again in the same term or the next adds up the silence of its terms, since no other leader can have heard a report. Every node still gets 20 s to report in the new term, and leases are still waited out from its start.

**What is left.** Another node that takes the lead times the minute anew. Logging the silence would cure that, but needs a new log entry.

**Test.** `SilenceTest`.
