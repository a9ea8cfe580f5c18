# O3093: a refusal sent the operator for a key that could not help

**Found by** a model that tested the fix of [L2505](L2505.md), before its release.

**How it showed.** After a restart during an outage of the store, `token create` said that only `admin/ca.key` could create a token. The key was refused too.

**Cause.** The key stands in for a token only during a halt, and a cluster that awaits its store is not halted.

**Fix.** That refusal now says to bring the store back, or to run `recover`, which offers `skip-store-check`.

**Test.** `HaltRulesTest.whileTheStoreIsAwaitedNobodyIsSentForTheKey`.
