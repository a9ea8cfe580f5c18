# R17: `--until-end` failed if Kafka was away for a minute

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** It exited with 1 while it waited for another member.

**Cause.** Asking for the group's offsets timed out, and nothing caught that.

**Fix.** A timeout means that the end is not reached yet.

**Cost.** None.

**Tests.** `ConnectorIT.untilEndWaitsOutAnOutageOfKafka`.
