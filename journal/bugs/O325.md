# O325: `export --follow --since 15m` exited at every midnight

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them.

**How it showed.** Exit 1 at 00:00, and again at each restart.

**Cause.** Every release got the same `since`, and a download holds one day.

**Fix.** `SpanFiles` cuts the length at the day's start.

**Test.** `SlowRollupsIT.anExportsChangeStartsAgainAtMidnight`.
