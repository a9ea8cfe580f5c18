# O35: `status --wait` succeeded while a copy was starting

**Found by** a model that tested the operator's tools and had not written them. It saw it once, during moves.

**How it showed.** The command succeeded, and listed "n6, ledger 7: starting".

**Cause.** A node was `up` if it reported as many working copies as it was given, so one that had just moved away stood in for one that was not ready.

**Fix.** Each copy that the node was given must work.

**Cost.** None.

**Test.** `NodeStateTest`. It was not repeated on a running cluster.
