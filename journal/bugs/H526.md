# H526: a working fallback beside an unreadable one stopped the connector

**Found by** a model that tested the fix of [H437](H437.md), and had not written it.

**How it showed.** A record had a device in place of its user. The region's unused fallback had a type that the registry lacked, and the connector failed at that record at every start.

**Cause.** The second reading left out every fallback.

**Fix.** It leaves out only the fields without a type, and fails only if the record's outcome depends on one of them.

**Cost.** Such a record is read once more for each of those fields.

**Test.** `RegistryRecordsTest.aFallbackWhoseTypeTheRegistryLacksCostsOnlyTheRecordsThatReachIt`.
