# O19: `up` on a copy of a folder that never ran takes no events

Open, with no test. A model that tried to break the fix of [N6](N6.md), and had not written it, found it.

**How it showed.** After `init` and `cp -a`, `up` on the copy printed "Serving.", and `send` said only that the node is not ready. `admin begin --first-start` mends it.

**Cause.** Probably that `up` goes by `/readyz`, which is 200 while the cluster waits for that order.
