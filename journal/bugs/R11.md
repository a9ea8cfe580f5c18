# R11: `export --kafka` failed if Kafka was away for a minute

**Found by** a model that read the manual against the promises.

**How it showed.** With the broker paused, the export exited at its next release.

**Cause.** Every error of the producer ended the command.

**Fix.** After a passing error it makes a new producer, which settles the open transaction, and reads the topic's last marker to learn whether the
release got through.

**Cost.** An export that comes back from an outage stops one that was started meanwhile.

**Tests.** `TopicExportIT.itWaitsOutAnOutageOfKafka`.
