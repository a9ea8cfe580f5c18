# N3073: the total so far still leaves out a lost import, and says `complete`

**Found by** a model that tested the fix of [N2204](N2204.md) and had not written it.

**Promise** (guides/privacy-officer.md; http-api.md). Any analyst can check "the total so far with `GET /v1/privacy/budget`". Where it may be too small, it says `"complete": false`.

**Steps.** As N2204: a backup, an import, the loss of every machine, and the documented recovery. Ask without `from`.

**Expected** epsilon 2.85 as before, or `complete: false`. **Got** 2.0 and `complete: true` (2 of 2 runs). Only its `from`, which has moved a day on, shows the gap. **Control:** with a backup after the import, 2.85.

**Cause.** `PrivacyReport.ofDays` sets `mayLackImports` only if `from` is given.

**Idea.** Without `from`, a cluster that may have forgotten days says `complete: false`, or says in a field of its own that earlier days are unknown.

**Fix.** That total says `complete: false` once the cluster may have forgotten days. **Cost.** It does so after any abandoned day too, as a range before the cluster already did.

**Test.** `ControllerBackupTest.norIsTheTotalSoFarCompleteThen`.
