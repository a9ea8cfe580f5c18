# O351: `admin recover` across midnight could only abandon the new day

**Found by** a model that tested backups and recovery, and had not written them.

**How it showed.** After a total loss, midnight passed between the restore and the next step. The command said that today must be abandoned, although `abandon-day DAY` would have spared it.

**Cause.** It never named a day, and was not told that the cluster had yet to begin.

**Fix.** It offers `abandon-past-day` as a second way. Only the operator knows that the lost cluster did not run on, so the order has its own name, and `--confirm abandon-day` stays the safe choice.

**Test.** `RecoverIT.aRecoveryAcrossMidnightCanSpareTheNewDay`.
