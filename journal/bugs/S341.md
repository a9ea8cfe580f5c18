# S341: a repeated `admin recover` succeeded without restoring

**Found by** a model that tested backups and recovery, and had not written them.

**How it showed.** After a rollback, `recover` abandoned the day and then failed, since the backup was not mounted. Run again, it found no trouble. A revoked token worked, and the next day had the old epsilon.

**Cause.** The abandonment ended the halt, and only the command's memory knew that a restore was due.

**Fix.** `recover` restores the settings, tokens and catalogue first, so a failure leaves the cluster halted. `status` and the manual give the same order, with `admin restore --settings-only`.
A backup that `--backup` names is offered even if there is no trouble.

A record in the controller that "settings may be old" was the other option. It needs a new stored field, and an order to clear it for those who have no backup, while the halt already is such a record.

**Cost.** If the backup is out of reach, a script that confirms `restore` no longer abandons the day. An operator who abandons the day by hand, against the advice, is not reminded later.

**Tests.** `RecoverIT.aLateRecoveryThatFailsAtFirstStillBringsTheSettingsBackAndSparesTomorrow` and `aNamedBackupIsRestoredAlsoAfterAnAbandonmentByHand`.
