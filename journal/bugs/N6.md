# N6: a cluster that was created again could spend a day's budget twice

**Found by** the models that wrote the runbook, which named it as a limit.

**How it showed.** Started from unused folders, a cluster planned its day under the settings of `init` and took events with the first tokens. If the lost one had
run that day, the budget was spent twice. The new tests showed the plan being made before the fix.

**Cause.** Unused folders are the same whether or not copies of them have run.

**Fix, in part.** Only the time differs, so `init` now records when it ran. A cluster that is created over a week later is halted and plans no day, until `admin begin`
or `abandon-day`. A restore that shows the lost cluster running that day rules out `begin`. The first plan then has the restored settings.

**Left.** Within the week nothing inside the cluster can tell a loss from a first start, which must need no order. The first operator token works until the
restore, even if it was revoked, so the runbook still closes the ports.

**Cost.** A late first start needs one command.

**Tests.** `ControllerBackupTest`: `aClusterFromOldFoldersPlansNothingUntilItIsToldToBegin` and the two after it;
`TotalLossIT.aClusterFromOldFoldersTakesNoEventsUntilItIsRestoredAndToldToBegin`.
