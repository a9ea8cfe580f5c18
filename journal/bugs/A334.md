# A334: the Python client called counted events plainly invalid

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** An answer was lost just before a new field became necessary. The second try gave `invalid` for 200 counted events, without `may_have_counted`.

**Cause.** Only `capped`, `late` and `early` were marked.

**Fix.** Every refusal of an event in doubt is marked; see [H242](H242.md).

**Cost.** None.

**Test.** `test_an_event_that_turns_invalid_after_a_lost_try_may_have_counted`.
