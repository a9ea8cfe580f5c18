# S222: `new-join-secret` could keep the old secret

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** One change was interrupted, and its file handed out. When that file leaked later, the command printed its usual success, and a machine joined with the leaked file.

**Cause.** The command resumed an unfinished change of any age, in silence.

**Fix.** It always writes a new secret. Only `--resume` finishes the earlier change, and it fails if there is none. An expiry was rejected, since a secret can leak within any period.

**Cost.** Who repeats the command without `--resume` has to hand out another file.

**Tests.** `JoinIT.revokingANodeEndsTheSecretThatItKnew`.
