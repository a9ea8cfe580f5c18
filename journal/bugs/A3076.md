# A3076: with a new `--see-ahead` token, an export never gets the rows that the embargo hid

**Found by** a model that tested the export's fixes and had not written them.

**Promise** (guides/postgresql.md). "Each day that the cluster can read is kept equal to it."

**Steps.** Export a rollup by artist with a plain token while an artist is embargoed. Go on with a `--see-ahead` token, as the guide advises. Let the release date pass.

**Expected** a fresh export's tables, or a refusal. **Got** exit 0, and the artist's earlier hours and days are missing for good (2 of 2 runs). **Control:** with the plain token throughout, they come at the release.

**Cause.** `Tables.copyCatalogue` skips `markStale` if the present token sees ahead, though the rows may have been copied by one that did not.

**Idea.** Store `sees_ahead` with the cursor, and mark all stale when it changes.

Open.
