# O407: a restore ended a working token whose secret an earlier token had under 4.0.0

**Found by** a model that tested upgrades. The fix of S224 brought it in.

**How it showed.** After the upgrade, restoring a backup from between the revocation and the new token gave that token 401.

**Cause.** The backup's revocations were compared with its own tokens only.

**Fix.** They also spare a present token that has the secret under another name.

**Cost.** A token that differs only in scope or group still ends, since a long list of revocations leaves those out.

**Test.** `RevocationsTest.aSecretThatRelease4GaveAnotherNameOutlastsAnOlderBackup`.
