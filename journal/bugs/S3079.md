# S3079: a made-up key lists a rival's incidents

**Found by** a model that tested the fixes of the incidents' scopes and had not written them.

**Promise** (guides/access.md). A label's token gets the incidents "that can mark one of Harbour's rows". What lies outside its scope looks as if it did not exist.

**Steps.** The only key is track and region. Add an incident of a rival's track in JP. Ask for `/v1/incidents?key=label` with Harbour's token.

**Expected** none, or a refusal. **Got** its time and region, without the track (2 of 2 runs). **Control:** `?key=track,region` gives none.

**Cause.** `CopyEndpoints.incidents` takes any `key`, also one that no day has. `CopiesTest` demands this answer for `?key=label,region`.

**Fix.** A key that no day has gives a token with a scope no incidents. The export keeps the marks of days that have expired, as before.

**Test.** `CopiesTest.anIncidentNamesNothingThatItsReaderMayNotSee`, which demanded the leak, now forbids it, and failed before.
