# O4: expired certificates could not be renewed

**Found by** a model that followed the runbook and had not written it.

**How it showed.** `renew-certificates` failed with a TLS error, so the cluster stayed down.

**Cause.** It asked the cluster for its nodes first.

**Fix.** If the cluster does not answer, it goes by the operator's folder, whose template now records the members. A node that the folder does not know is named as `ID=HOST`, and the command fails if it finds that one was left out.

**Cost.** Without the cluster, a drained node whose folder is left gets a certificate too. Its id stays refused.

**Tests.** `NodeOrdersIT.certificatesAreRenewedWhileTheClusterIsDown`.
