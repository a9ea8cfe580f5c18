# S220: a node that woke from a pause repeated old orders

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** `token create` and `config apply` passed a paused node by. The operator then revoked the token and lowered epsilon from 20 to 1. When the node woke, the token worked again, and the next day had epsilon 20.

**Cause.** The first try stayed in the paused node's socket, and nothing told the controller that it was old. Creating a token also took it off the list of revoked ones.

**Fix.** Every order has [a ticket, and leaves a receipt](../orders-once.md). A revoked secret never serves again.

**Cost.** One more request for each command that changes something, and an entry in the controller's log also for refused orders. Until an upgrade from 4.0.0 is finalized, only the rule for revoked secrets holds.

**Tests.** `OrderEnvelopeTest` repeats every order at every later point. `TicketDeskTest` has the node's part, and `RevocationsTest` the secret's.
