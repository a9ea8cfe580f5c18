# O38: `replace` on the same host took other ports and did not say so

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** The new node got the ports 10 above the old one's, which the runbook's firewall keeps closed. The output named only the host.

**Cause.** A node keeps its ports until it has left, and the message had no port.

**Fix.** `add-node` and `replace` print the ports, and the manual says which they are. The old node's ports are still refused: it may be running, and it is a member until its drain ends.

**Cost.** None.

**Test.** `NodeOrdersIT`.
