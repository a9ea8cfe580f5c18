# L2: after a field was dropped, a running connector refused every record

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** Producers left out a dropped field, as the manual allows, and 500 of 500 records were `invalid` and committed.

**Cause.** The layout was built once, from the fields at the start.

**Fix.** `RowRules` reads each record by the client's present fields. A record that lacks one goes to the client as `addUnread`, and is `invalid` only
once the cluster has confirmed those fields (A11). Otherwise it is read again (L1).

**Cost.** Such a record's verdict, and so its offset, waits while no node answers.

**Tests.** `ConnectorIT.oneRunCountsEveryRecordWhileAFieldComesAndGoes`, for a topic and for a CSV pipe.
