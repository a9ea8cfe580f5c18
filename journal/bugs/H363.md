# H363: reads that waited for a hung log took all of a node's HTTP threads

**Found by** a model that tested the fix of [H303](H303.md), and had not written it.

**How it showed.** After about 1,300 look-ups at a node whose log hung, it answered no events and no `/readyz`.

**Cause.** A read writes its line after it has left its lane, so nothing bounded how many waited.

**Fix.** Once 384 wait, further reads get 503, and so go to another node.

**Cost.** None.

**Test.** `HungLogTest`.
