# BK5: after a restore of the open day, every node stayed `starting` until the next day

**What happened.** All disks were emptied, and `admin recover` abandoned the day and restored it from the object store. `status` then showed every node as `starting`, and said that each lacked the day's known keys. `status --wait` and drains of dead nodes go by that too.

**Cause.** An abandonment sets the durable minute to the day's last, so the day still passed for one that may be counted. No backup holds its known keys or its frozen catalogue.

**Fix.** A day before the present ledgers' first minute cannot be counted, and needs neither file.

**Test.** `ClosedDayTest.noNodeWaitsForTheKnownKeysOfADayThatWasAbandonedAndRestored`.
