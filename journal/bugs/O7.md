# O7: no critical alert after a power cut

**Found by** a model that followed the runbook and had not written it.

**How it showed.** With two of three nodes back and no controller, only warnings fired.

**Cause.** Such nodes give NaN for the next release, and `ReleaseWithheld` needs a number. It was silent with all nodes down, too.

**Fix.** `ClusterDown` fires after a minute in which no node gives a number.

**Cost.** None.

**Tests.** `deploy/alerts-test.yml`.
