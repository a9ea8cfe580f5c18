# L216: a second cluster deleted the first one's days

**Found by** a model that tested backups and the object store, and had not written them.

**How it showed.** The object `cluster` was deleted, as a refusal advised. A cluster with a shorter retention then took the folder.

**Cause.** Any folder without a label was free.

**Fix.** A folder without a label is taken only if it is empty or has this cluster's marks, and its writer puts the label back. The refusal advises another folder.

**Cost.** None.

**Tests.** `StoreCareTest.anotherClusterTakesNoFolderThatHasMerelyLostItsLabel`, `LastCopyTest`.
