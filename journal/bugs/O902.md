# O902: a halted rehearsal ended the live cluster's tokens

**Found by** a model that tested 5.0.0, and had not written it.

**How it showed.** A trial started on copies, halted, and its operator revoked the producers' token there. The live cluster revoked it too.

**Cause.** Copies keep the live cluster's name as the store's writer until the day is abandoned. Each chore decided for itself whether a halt stops it, and the one for revocations did not.

**Fix.** `ContinuousBackup.mayWrite` decides for all chores: a halted cluster only reads. `status` says so, and a revocation during a halt holds, but fails with the warning that a recovery would undo it.

**Test.** The end of `ObjectStoreIT.aRevokedTokenEndsAgainWithoutARestore`.
