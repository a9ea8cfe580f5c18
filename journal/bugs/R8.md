# R8: a registry that stalled in mid-answer hung the connector

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** No progress and no message.

**Cause.** The request's timeout ends with the headers.

**Fix.** The whole answer has 10 s, and is then asked for again.

**A failed attempt.** The first fix used `sendAsync`, whose future completes on the common pool. That pool reads the records, and all of its threads
waited for the schema, so on two cores no schema ever came. Three other bugs' scripts showed it. The request now has a thread of its own.

**Cost.** None.

**Tests.** `RegistryRecordsTest`: `anAnswerThatStopsHalfWayIsAskedForAgain` and `aSchemaArrivesWhileEveryThreadOfTheCommonPoolWaitsForIt`.
