# O544: a drain of named nodes succeeded although a machine had joined again

**Found by** a model that tested the fix of [O260](O260.md), and had not written it.

**How it showed.** During `drain n4 n5 --wait`, n5's machine restarted after its own drain and joined as n6. The command said that both could be stopped, and the runbook then has their disks wiped.

**Cause.** Only `--all-but` looked for newcomers.

**Fix.** The command fails if a new member has a drained node's address, and names it. It does not drain that member, which may be a replacement that is meant to stay.

**Cost.** It also fails for such a replacement. A machine that starts after the command has returned still joins, as any new one does.

**Tests.** `JoinIT.aDrainFailsIfOneOfItsMachinesIsAMemberAgain`.
