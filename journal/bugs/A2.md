# A2: ids from content changed with the fields

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** A file was sent before and after 23:00 on the eve of a new rollup, and 100 plays were published as 200.

**Cause.** The id hashed the fields that the cluster needed at the time of sending.

**Fix.** It hashes the fields of the plan of the event's own day, which is frozen. `/v1/ingest/fields` names them. Away from a change, ids are those
of 2.0.0. The main key alone would have changed them, and can change itself; user and time alone would merge the plays of histories that have only
minutes.

Two records could still get a second id, and both are now kept from counting. One of a later day without a plan is sent with the last time that an event can
have, so it is `early` however long it waits. One that lacks a field of its own day is invalid: two exports that share only user and time cannot be matched.

**Cost.** `--ids-from-content` asks the cluster once a day, and waits if today has no plan. A producer must keep a dropped field in events of the
days before.

**Tests.** `ConnectorIT.idsFromContentStayTheSameWhileAFieldComesAndGoes`, `RowRulesTest`.
