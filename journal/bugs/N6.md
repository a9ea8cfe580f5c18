# N6: a cluster that was created again could spend a day's budget twice

**Found by** the models that wrote the runbook, which named it as a limit.

**How it showed.** Started from unused folders, a cluster planned its day under the settings of `init` and took events with the first tokens. If the lost one had
run that day, the budget was spent twice. The new tests showed the plan being made before the fix.

**Cause.** Unused folders are the same whether or not copies of them have run.

**First attempt.** A cluster waited if `init` had run over a week before. A younger one counted at once, and revoked tokens worked at any age.

**Fix.** `init` writes a permit into each folder, which records its own inode and birth time, and is deleted once the cluster exists. So only the original founds
a cluster unasked, and once: that is `up`. Any other start plans no day and gives 503 for every token, until a restore or a signature by `ca.key`
(`begin --first-start`, `abandon-day --no-backup`). `begin` and `abandon-day` are refused before that, so the runbook's order is enforced. A restore that shows the lost cluster running that day rules out `begin`.

**What rests on the operator.** A copy's first start and its second read the same bytes, so only a person can say which it is. The same goes for a day that the lost cluster began after its last backup,
and a token that it revoked since. Test clusters on other hosts than loopback take copied permits, since scripts hand their folders out.

**Cost.** A first start on other machines needs one more command.

**Tests.** `FoundingTest`, `ControllerBackupTest.aClusterThatIsLostInItsFirstWeekDoesNotSpendThatDayTwice`, and `TotalLossIT`. The second showed that repeating a restore
changed the list of unrecorded days, which is mended too.
