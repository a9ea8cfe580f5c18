# H262: a clock that was ahead spoiled a certificate or a join secret

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** A node whose clock was 400 days ahead for 8 s kept a certificate that no client accepted. A secret from a clock that was an hour ahead outranked its successor.

**Cause.** Both were dated by one machine's clock, and only a certificate's end was checked.

**Fix.** A running node dates and checks its certificate by the time that its group agrees on. It replaces one that is not valid yet, and does not take up a secret that is not.
A new secret is dated by the cluster's clock, and always after the last one.
Signing anew whenever the node's own clock finds the certificate early was rejected: a clock that is years slow would then sign an expired one, and cut its node off.

**Cost.** A node that starts with a wrong clock may serve a bad certificate until it has heard its peers. The admin folder has one more file, `join-secret.date`.

**Tests.** `DelegateAuthorityTest`, `JoinIT.aSecretIsDatedAfterOneFromAFastClock`.
