# O408: `new-join-secret --now` can fail although it worked

**Open.**

**Found by** a model that tested the build as an operator.

**How it showed.** On three nodes with TLS, two of five runs ended with "The controller did not answer". With 4.0.0, two of eight did.

**Cause.** By reading: the retirement cuts off the node that waits for the answer, until the nodes have the new file.

**Way out.** Hand the new file out. The cluster was then healthy every time.

**Test.** None yet; it is a race between processes.
