# A556: a kept controller's file inflated the budget

**Found by** a model that tested the fixes of recoveries, and had not written them.

**How it showed.** After a restore, seven days that had spent epsilon 12.53 were said to have spent 23.96.

**Cause.** The file that [S223](S223.md)'s second fix keeps was merged first, so all later days were charged at its old settings.

**Fix.** Kept files are merged last.

**Cost.** None. Restoring an older backup first by hand can still overstate the budget.

**Test.** `BackupFolderTest`.
