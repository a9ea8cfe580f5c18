# N20: emptied disks revived revoked tokens

**Found by** a model that tried to break the fix of [N6](N6.md), as a lead. The fixer reproduced it.

**How it showed.** The first tokens were revoked, and every node's `data/` was emptied. The revoked analyst's token read at once. After `abandon-day`, the revoked ingest token's events were counted.

**Cause.** Such a cluster is created again with its first tokens, and held as unclaimed. Its witnesses then showed the rollback, and `Calendar.noticeRollback` dropped that hold.

**Fix.** The hold stays, so the steps are those for a cluster whose machines are all gone: a restore, or `ca.key`, comes before `abandon-day`.
Letting the hold outlast the abandonment would have kept the old order, but `abandon-day` would then promise a midnight at which nothing resumes.

**What is left.** An old copy of `data/` has the tokens of its time until the restore, as the manual says.

**Cost.** A second `admin restore`, since closed days can come back only after the abandonment.

**The script of L9** runs `abandon-day` before any restore, which is now refused. A model that had not written the fix [agreed to its change](../changed-tests.md).

**Tests.** `FoundingTest.emptiedDisksWhoseWitnessesRememberStillTrustNoFirstToken` and `WithholdingIT`.
