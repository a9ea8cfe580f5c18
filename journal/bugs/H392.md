# H392: one failed try took a producer away from its proxy

**Found by** a model that tested the fixes, and had not written them.

**How it showed.** A firewall dropped connections to five nodes, and one connection to the proxy broke. The Python client ran out of a patience of 10 s, though the proxy was sound.

**Cause.** Since [H240](H240.md), a given URL that failed came behind every named node, and each of those cost a connect timeout. The commands had the same order.

**Fix.** After a named node's connect timeout, a given URL is next, within the same try. In Python, a named node that takes no connection no longer shrinks the batch or puts events in doubt.

**Cost.** Behind such a firewall, a failed try still costs one connect timeout of 3 s, which 4.0.0 did not pay.

**Tests.** `test_a_proxy_is_asked_again_after_one_node_that_is_out_of_reach`, and its namesake in `KnownNodesTest`.
