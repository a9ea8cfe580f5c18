# L346: one object that could not be deleted kept every later day out of the store

**Found by** a model that tested recoveries, and had not written them.

**How it showed.** With a hold on one expired object, no day's end was stored any more.

**Cause.** Deleting came before uploading, and the first failure ended the round.

**Fix.** Each day's upload and each day's deletion is tried by itself.

**Cost.** None.

**Tests.** `StoreCareTest.oneLockedObjectStopsNoOtherDaysUploadOrExpiry`.
