# L348: a discarded first token locked the backups out

**Found by** a model that tested backups and recovery, and had not written them.

**How it showed.** The first operator token had been rotated. After a total loss, every order got 401, although the operator had `ca.key`, the present token and a backup.

**Cause.** A cluster that is created again knows only its first tokens.

**Fix.** Until it is restored or claimed, it takes a signature by `ca.key` for a token, on the routes that the first token opens. `restore` and `recover` use that if their token is refused, and only to bring the tokens back.

**Cost.** The signature is of a fixed text, so a node that once saw it could repeat it. That is why it is not taken after a rollback, where it would let its holder create tokens.
Folders from before a rotation therefore still need the token of their time.

**Test.** `RecoverIT.theAuthoritysKeyStandsInForADiscardedFirstTokenOnlyUntilTheRestore`.
