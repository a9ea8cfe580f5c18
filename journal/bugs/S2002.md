# S2002: a token that a revoked one created outlived the restore

**Found by** a model that tested the known bugs of 6.0.0.

**How it showed.** After a rollback, a revoked operator's token created another during the halt. That one still worked after `recover`.

The cause, the fix and the test are those of [L2505](L2505.md). `admin token create` turns to `ca.key` by itself when its token is refused for that.

**What is left.** An operator's token still gives the orders of a recovery, so a revoked one can end the halt before the restore.
