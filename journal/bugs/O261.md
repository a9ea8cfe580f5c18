# O261: a stop was approved that halted ingest

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** `maintenance begin` said "can be stopped" just after another node had died, and beside a disk at its reserve. By reading, the chart's disruption budget would have done the same.
The simulation then showed it for a hung disk, a cut link and a port that drops calls, and for `status --wait` too.

**Cause.** Each judge had its own list of conditions, and maintenance believed reports that were older than the order.

**Fix.** All judge by `Impairment`; see [sound-nodes.md](../sound-nodes.md).
A twin showed in a test run on a busy machine: a leader of the controller that had just been elected took every node for down. It refused `declare-lost`, and by reading would have refused `maintenance begin` and allowed `give-up` of a running node. It now says to ask again.

**Cost.** `maintenance begin` takes two heartbeats at least, and waits for any impairment of a node that shares a group. `status --wait` fails while a disk is nearly full. A stalled disk, a broken link and the strict `/readyz` wait for level 5.

**Tests.** `SparingTest`, `MaintenanceTest`, `HealthTest`. The disruption budget has not run on Kubernetes.
