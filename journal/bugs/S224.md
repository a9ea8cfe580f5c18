# S224: many revocations revived a token, or made one irrevocable

**Found by** two models that tested privacy and limits, and a third that read the code. None had written it.

**How it showed.** After 5,000 later revocations, restoring an old backup made a revoked operator's token work. After 901 revoked tokens with long scopes, `token revoke` gave 503 for good.

**Cause.** The policy kept the last 5,000 revoked tokens whole, and each change logged the whole policy in one entry of at most 4 MiB.

**Fix.** `Revocations` is a set of 64-bit fingerprints that only grows. The log carries only the new ones, and a restore that is too large for an entry is logged in parts, revocations first. Working tokens are bound to 3 MiB. Until an upgrade is finalized the old list is kept, without its limit, and without scopes once it grows too large.

What 4.0.0 has already forgotten cannot be recalled. So a backup adds no token to a cluster whose audit log has 5,000 later changes.

**Cost.** Each revocation stays in every backup, at 19 bytes. A secret cannot be used again for a token with another scope.

**Tests.** `RevocationsTest` restores every backup at every later point, across the upgrade and rollbacks, and checks the sizes of the entries.
