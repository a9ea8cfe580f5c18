# S221: `admin revoke` could leave the join secret working

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** With `join-secret.json` moved out of the operator's folder, the command succeeded, and the machine joined again under a new id.

**Cause.** The command took a missing file to mean that the cluster had no join secret.

**Fix.** It always writes a new secret, and retires all older ones.

**Cost.** A cluster that was made with folders gets a join secret in `admin/` by its first `revoke`.

**Tests.** `JoinIT.revokingANodeEndsTheSecretThatItKnew`.
