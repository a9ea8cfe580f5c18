# A2: ids from content changed with the fields

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** A file was sent before and after 23:00 on the eve of a new rollup, and 100 plays were published as 200.

**Cause.** The id hashed the fields that the cluster needed at the time of sending.

**Fix.** It hashes the fields of the plan of the event's own day, which is frozen. `/v1/ingest/fields` names them. Away from a change, ids are those
of 2.0.0. The main key alone would have changed them, and can change itself; user and time alone would merge the plays of histories that have only
minutes.

**Left.** An event of a day that has no plan yet takes the newest day's fields. It is early, unless it then waits for half an hour or the plan is that
late. If that day's fields differ and the event is sent again, it can count twice. So can an event whose later export lacks one of its own day's
fields.

**Cost.** `--ids-from-content` asks the cluster once a day, and waits if today has no plan.

**Tests.** `ConnectorIT.idsFromContentStayTheSameWhileAFieldComesAndGoes`.
