# O260: `drain --all-but` succeeded although a machine had joined again

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** A leaving machine restarted after its own drain, while another's went on. The command exited with 0, and that machine held shards under a new id.

**Cause.** It waited only for the ids that it had chosen at its start.

**Fix.** While it waits, it drains every member that appears and is not named. It returns when a status lists none.

**Cost.** None. A machine that starts after the command has returned still joins, as any new one does.

**Tests.** `JoinIT.drainingAllButSomeNodesAlsoDrainsOneThatJoinsMeanwhile`.
