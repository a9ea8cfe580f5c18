# A62: `get --catalogue` added a whole region for a blank or misnamed artist

**Found by** a model that tested the clients, connectors and reads and had not written them.

**How it showed.** With rollups by artist and region and by region, `--key artist,region --sum` gave 5,600 for two artists with 300, if one record's artist was empty.

**Cause.** Every column of the stored catalogue was optional in the file, also a field of the key. The record's other fields then named another rollup.

**Fix.** `KeyFile` leaves only `--group-by` labels to the catalogue. A key's fields are always needed.

**Cost.** None.

**Test.** `KeyFileIT`.
