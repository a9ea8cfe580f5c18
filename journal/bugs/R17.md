# R17: `--until-end` failed if Kafka was away for a minute

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** It exited with 1 while it waited for another member.

**Cause.** Asking for the group's offsets timed out, and nothing caught that.

**Fix.** Any error that Kafka calls retriable means that the end is not reached yet. The first fix caught only timeouts, and the newer group protocol
also throws a lost connection.

**Cost.** None.

**Tests.** `ConnectorIT.untilEndWaitsOutAnOutageOfKafka`.
