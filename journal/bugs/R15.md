# R15: after a total loss, minutes had no marker

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** The topic's markers jumped from the old cluster's last minute to the new one's first.

**Cause.** The stream starts at the cluster's first minute, and the export took what came.

**Fix.** The export writes `published: false` for the minutes between the topic's last marker and the stream's first.

**Cost.** None.

**Tests.** `TopicExportIT.minutesBetweenALostClusterAndItsSuccessorAreMarkedAsUnpublished`.
