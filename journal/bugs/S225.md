# S225: a revoked token's stream went on at a cut-off node

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** A slow reader of earlier releases got another 146 MiB, over 75 s after its token was revoked.

**Cause.** The stream had a check of its own, which took a view of any age. Downloads and uploads were checked only when they began.

**Fix.** `Tokens.checkAgain` runs before every chunk of any answer, and at the end of every body. The binary port already checked each frame.

**Cost.** A download or upload breaks off when its token expires, as an ID token does within minutes, or when its node has been without a controller for a minute.

**Tests.** `EndedAccessTest`.
