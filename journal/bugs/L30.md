# L30: replacing the nodes lost the catalogue

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** All three nodes were replaced over a slow link. `status --wait` succeeded before any new node had the catalogue, and the old ones were wiped as the command said. From then on
every read gave 503, while `status` showed no problem.

**Cause.** A node's report said nothing of shared files. So it was `up` without them, and a drained node left with the only copies. Known keys could go the same way.

**Fix.** A node reports the shared files of which it has a sound copy. Without one it is `starting`, and a problem. A draining node that has a file stays until most of the controller's nodes have it. A silent one stays
while no other node has it, until `give-up`.

**Cost.** A drain, and `status --wait`, last as long as the catalogue's copying.

**Test.** `SharedFileCopiesTest`.
