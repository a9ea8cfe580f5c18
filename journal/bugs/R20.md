# R20: eleven bytes of Avro ran the connector out of memory

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** An array that claimed 2^30 nulls ended every start.

**Cause.** Every item was copied into the JSON, and nulls take no bytes of the record.

**Fix.** Only wanted items are copied, and a run of items without bytes is passed at once.

**Cost.** None.

**Tests.** `RegistryRecordsTest.whatIsNotWantedOfAnAvroRecordCannotSpoilIt`.
