# A391: a producer moved to another cluster

**Found by** a model that tested the fixes, and had not written them.

**How it showed.** A cluster on loopback was reached through a forwarded port, and a second one ran on the producer's machine. After one dropped connection, the Python client sent its token and events to the second, and took its 401 as final.

**Cause.** Since [H240](H240.md), nodes named their loopback addresses to any producer. The commands learn in the same way.

**Fix.** A cluster with a node on loopback names its nodes only to a caller that dialled one of them. Asking a given URL after a named node's refusal was turned down: the token has left by then.

**Cost.** A producer behind a local proxy learns no nodes, as in 4.0.0. A port that is forwarded under a node's own address still passes for that node.

**Tests.** `OtherNodesTest.nodesOnLoopbackAreNotNamedThroughAForwardedPort`.
