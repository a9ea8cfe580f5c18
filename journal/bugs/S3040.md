# S3040: incidents can push a token's own changes out of the audit log

**Found by** a model that tested the operator's tools and had not written them. It is [S12](S12.md) again, through an order of 6.0.0.

**Promise** (reference/limits.md). After 3,000 changes in two days the cluster refuses more, "so that each day's backup has all that day's entries". A signed statement's `changes` says who changed settings and tokens.

**Steps.** Start one node. With an operator's token, apply `epsilon = 20` and create another operator's token. Then post to `/v1/admin/add-incident` and `/v1/admin/remove-incident` in turn, 10,200 times in all,
with the body `{"incident": {"firstMinute": M, "lastMinute": M, "where": {"region": "DE"}}}`. Run `admin audit`, and `privacy statement` for that day.

**Expected.** The flood is refused, and both changes are listed.

**Got.** All orders were taken, in about two minutes. Neither change is in the log or the statement, whose `oldest_change` is the only hint. It showed 2 of 2 times.

**Control.** A flood of `apply-config` is refused after 794, and both changes stay.

**Cause.** `Auditing.decide` rations four kinds of order by name, and `AddIncident` and `RemoveIncident` are not among them. By reading, `skip-store-check` and `retire-certificates` can be repeated without end too.

**Fix.** Incidents are rationed too. Every order that is not rationed still takes effect in a full log, but a repeat of a recent entry is not logged again.

**Test.** `AuditingTest.incidentsAndRepeatedRetirementsPushNothingOutEither`.
