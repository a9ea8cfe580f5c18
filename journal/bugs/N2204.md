# N2204: the budget left out a lost import and said `complete`

- **Found by.** A model tester of 6.0.0.
- **How it showed.** After a total loss, a signed statement lacked a day that was imported since the backup.
- **Cause.** The report moved `from` up to the first day on record.
- **Fix.** Once a cluster may have forgotten days, those before its first record are listed as unrecorded. They are not charged, since nothing says that they ran.
- **Cost.** A view cannot tell a total loss from an abandoned day, so a range that begins before the cluster is not complete after either.
- **Test.** `ControllerBackupTest.afterALossTheDaysBeforeTheFirstOnRecordMayHaveBeenImported`.
