# L5: a proxy's 404 passed for a missing schema

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** While the registry was away, its proxy answered 404, and sound records were refused and committed.

**Cause.** Any 404 was taken for the registry's.

**Fix.** Only a 404 with one of the registry's own error codes means that it lacks a schema. Any other answer without a schema is an outage.

**Cost.** A registry that gives no error codes is waited for, with a note every 5 s.

**Tests.** `RegistryRecordsTest.onlyTheRegistrysOwn404MeansThatItLacksASchema`.
