# R27: a proxy's passing 403 ended the connector

**Found by** a model that tested the clients and limits and had not written them.

**How it showed.** A proxy in front of the schema registry answered 403 once, and `send --kafka` exited with 1. Nothing was lost.

**Cause.** Any 401 or 403 was taken for the registry's.

**Fix.** As with 404, only an answer with one of the registry's error codes is. Others are waited out, but at the start.

**Cost.** If a registry revokes the login without such a code, the connector waits and says why.

**Test.** `RegistryRecordsTest.onlyTheRegistrysOwnRefusalOfTheLoginEndsTheCommand`.
