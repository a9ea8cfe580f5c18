# O408: `new-join-secret --now` could fail although it worked

**Found by** a model that tested the build as an operator.

**How it showed.** On three nodes with TLS, two of five runs ended with "The controller did not answer". With 4.0.0, two of eight did.

**Cause.** The retirement cuts off the node that waits for the answer.

**Fix.** The node first makes sure that it reaches the controller. If the answer is then lost, it looks for the order's effect: its roster has the new date, or a member refuses its certificate.

**Cost.** If two operators give this order within the same seconds, one may take the other's effect for its own.

**Tests.** `SecretRetirementTest`.
