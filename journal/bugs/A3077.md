# A3077: one embargoed track's incident marks all rows in a regional token's tables

**Found by** a model that tested the fixes of the incidents' scopes and had not written them.

**Promise** (guides/postgresql.md). The views have `high` and `quality` "as `get` shows them".

**Steps.** Add an incident of one track that is embargoed, or that the catalogue lacks. Export with a token for `region=SE`.

**Expected** that only that track is `incomplete`, as the API tells the same token. **Got** all tracks are, and lose their upper ends (2 of 2 runs). **Control:** with the track out, they agree. It errs on the safe side.

**Cause.** `KeyJudge.showsValue` hides a track without a visible record from every scope. `/v1/incidents` then gives `where: {}`. But a scope that has no column of the catalogue reads that track's id and rows anyway, and a token without a scope is told it.

**Fix.** Nothing tells a scope by region from one by distributor, to which the id would name a rival's coming track (S2314). So the id stays hidden, and the incident says that it concerns a track of which the token has no record. The views then mark only such tracks. A digest of the id would be exact, but lets a guess at it be tested without limit.

**Cost.** The token's other tracks without a record are marked too. 6.0.0's export ignores the new member, and marks all rows as before.

**Tests.** `TablesTest.anIncidentOfATrackThatARegionsTokenMayNotBeToldMarksOnlyTracksWithoutARecord`, and the former expected failure in `CopiesTest`, which now asks for that member.
