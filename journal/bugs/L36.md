# L36: one event let any number of invalid records be committed

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** 1,000 records that did not fit the mapping and then one that did were all committed.

**Cause.** The guard of the first 100 was asked only after a whole poll.

**Fix.** It is asked after each record. The first fix made a dry run fail there too, which must show every record.

**Cost.** None.

**Tests.** `ConnectorIT.anEventAfterAHundredInvalidRecordsDoesNotGetThemCommitted`.
