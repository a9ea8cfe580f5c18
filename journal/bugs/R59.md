# R59: with a key field named `minute`, an export past the latest release hung

**Found by** a model that tested the clients, and had not written them.

**Cause.** `ReleaseWalk` asked whether a minute was published with `minute=`, not `_minute=`. That filtered the latest release by the field, and so always said yes. The same question tells `--every` and `get` which minutes are lost or published.

**Fix.** It is built by `Question`, as the other reads are. The commands' remaining literal queries are for `/v1/privacy` and `/v1/verdicts`, which take no key, and for the demo's own cluster.

**Test.** `FollowIT.withoutFollowSoDoesOnePastTheLatestReleaseEvenIfAFieldIsNamedMinute`.
