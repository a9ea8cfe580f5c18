# A3523: a supervisor's restarts make a dead connector pass for one that was stopped on purpose

**Found by** a model that had not written the code, in a test of the [watermarks](../watermarks.md).

**Promise.** The cluster marks "what turns late while it is dead or behind" (`guides/on-call.md`). `guides/kafka.md` says to run the connector under a supervisor.

**How it showed.** The connector was killed at 18:00, and Kafka deleted ten unread records. Each restart then exited with 1, as it should. At 01:05 the day read 100 (100 to 115) for 5,100 plays, with no mark and no incident.
By the code the mark comes only once the group reads again, and never if the operator mends it with another group.

**Control.** Without the restarts, the evening is marked.

**Cause.** `TopicBacklog.noteFailure` takes a run that fails before it has first caught up for "a first try whose options were wrong". That run sends a last watermark, and the source rests. Restarts that did reach the topic's end before they failed left the mark.

**Idea for the fix.** A run that fails must not put to rest a source that was not resting. Let its last watermark say that it failed, and let the controller restore the state before that run. Or send no watermark until the run has had a verdict or caught up, and no last one then.

**Script.** `A3523-restarts-make-a-failed-connector-rest.py`.

**Fix.** A source whose producer has died rests only after it has passed some time again. A new leader presumes a death of every source that is not resting. It was never released.

**Test.** `SourceWatchTest.runsThatFailAtTheirStartPutNoDeadConnectorToRestAndWakeNoStoppedOne`.
