# O543: `status --wait` succeeded beside a slow clock

**Found by** a model that tested the fix of [O261](O261.md), and had not written it.

**How it showed.** One clock was 20 minutes slow. The command exited with 0, another node was stopped, and no release came.

**Cause.** A wrong clock was left out on purpose, since alone it costs nothing. But the runbook uses the command to approve the next stop.

**Fix.** A node with a wrong clock is `impaired`.

**Cost.** `status --wait` fails while a clock is 2 s off or more, so a rolling restart waits until it is set right.

**Tests.** `SparingTest`, which no longer leaves out this pair of judge and ailment.
