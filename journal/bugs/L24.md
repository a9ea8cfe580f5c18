# L24: `status --wait` succeeded just after a node had stopped

**Found by** a model that followed the runbook, and had not written it. The manual had a `sleep 15` for it.

**How it showed.** Three times of three, it succeeded right after a node was stopped or emptied, so a script went on to take the next one.

**Cause.** The controller shows a node's last report for three heartbeats, and the command did not ask how old that was.

**Fix.** The status says how old the oldest report may be (`ReportAges`). `--wait` succeeds only on one in which every report is newer than the command's start.

**Cost.** It takes up to two heartbeats on a healthy cluster: 2 s, or 8 s in a large one, even if its time is shorter.

**Tests.** `StatusWaitIT` and `ReportAgesTest`.
