# S10: a restore dropped a token whose name was taken

**Found by** a model that tested the backups and had not written them.

**How it showed.** The producers' token gave 401 after a restore that said nothing. Once that name was revoked, another restore revived it.

**Cause.** The merge left out whatever clashed.

**Fix.** The backup's token is kept with a part of its hash after its name, and `restore` says so. A revocation holds under both names.

**Cost.** None.

**Tests.** `ControllerBackupTest.aTokenWhoseNameIsTakenWorksUnderAnotherUntilThatIsRevoked`.
