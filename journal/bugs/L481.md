# L481: an older backup locked the owner out

**Found by** a model that tested backups and recovery, and had not written them.

**How it showed.** The first token had been replaced and discarded. After a total loss, the operator first restored a backup from before that. Every later command got 401, also with the newer backup.

**Cause.** Any restore ended the time in which `ca.key` stands in for a token, whether or not it had brought the operator's token back.

**Fix.** Only a restore by the holder of a token ends it. With the key, the command merges files until its token is known, and follows restored settings to a newer store. If no backup has the token, `token create` takes the key.

The restore could instead have adopted the caller's unknown secret. But that may be a typing mistake, or an analyst's token, which would then have become an operator's.

**Cost.** Until then, the key's proof can also create tokens. It is still refused on any cluster that is not waiting for its restore.

**Tests.** `RecoverIT.aBackupThatLacksThePresentTokenLocksNobodyOut`.
