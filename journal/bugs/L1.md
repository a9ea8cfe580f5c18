# L1: the connector committed records that had no verdict

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** With steady traffic while a key field was added, the connector exited, and the offsets of the records that waited in it were
committed. They never counted.

**Cause.** The client gives `RETRY` to events that were never asked for a new field. `Uploader` took that for a verdict, and closing the consumer
committed.

**Fix.** A flush now yields a `Receipt`, and `Offsets` commits only behind `FINAL`. A `Batch` keeps each record's text until its verdict, reads it
again by the new fields and sends it again, so neither a topic nor a pipe stops. The guard of the first 100 records starts anew with an added field.

**Cost.** `send` copies each record's text, also without `--refused`; its speed was not measured. A record that waits for a stuck shard takes 120
bytes and its text of the 128 MiB, where it took 17 bytes. Acknowledged records are let go early, with `--refused` too.

**Tests.** `ConnectorIT.oneRunCountsEveryRecordWhileAFieldComesAndGoes`. Its first version passed on the old code, since ledgers demand the field only
from midnight. It now goes past midnight.
