# An order acts once

**The problem.** Commands, nodes and proxies all repeat an order whose answer is missing, and the copy that they gave up on can arrive at any time ([S220](bugs/S220.md)). Each order was written to be harmless when repeated at once, which says nothing of a repeat after a later order.

| Option | Verdict |
|---|---|
| An id that the controller remembers | Not enough. The memory has an end, and an order that never arrived can still undo a later one. |
| A deadline by the sender's clock | No. One wrong clock would refuse every order, or none. |
| The state's exact version | No. Each release changes it. |
| The version of the last order | No. A long catalogue upload would lose against every token that is created meanwhile. |
| A ticket with the version, and receipts by subject | Chosen. The options were compared on paper. |

`OrderEnvelope` has the rule. Three of its choices are not obvious:

- **Refused and idle orders leave receipts too.** An `abandon-day` that was refused must not act when a release is withheld later. And a `revoke` that found no token must overtake the `create` that is still on its way.
- **Forgetting is safe,** since the oldest receipts give way to one that overtakes every older ticket.
- **A ticket's life is counted in releases,** so it needs no clock. It does not run out during a halt, in which an order is still about the same trouble.

**Programs without tickets** get one from the node when it reads their request. That covers the node's own repeats. For requests that waited in a paused node's sockets, the node notices its pause, and for five seconds dates such orders before it.
An order without a ticket that a proxy or the network holds back still looks new. Nothing in it says otherwise, and refusing all of them would break every program that was written for 4.0.0.

Restores have no ticket, since they merge and so undo nothing.
