# O14: `up` waited for a node that had just left

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** Resumed during a drain, `up` printed nothing and wrote no `cluster.json`.

**Cause.** It asked once for the removed nodes. The drain ended after that, and a removed node never gets ready.

**Fix.** It asks for the members until all that remain are ready.

**Cost.** None.

**Tests.** `UpIT` covers the loop that drops removed nodes. No test forces the race itself.
