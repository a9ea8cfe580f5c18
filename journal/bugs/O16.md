# O16: a repeated `replace` added a second node

**Found by** a model that followed the runbook and had not written the code.

**How it showed.** Two `replace` orders, each given again after the other, left seven nodes where five were meant.

**Cause.** `admin/joining.json` kept only the last order. An `add-node` erased it too.

**Fix.** It keeps each order. One is planned anew only if its nodes were removed, or another node has their id or ports.

**Cost.** None.

**Test.** `NodeOrdersIT.aReplacementChangesNothingOrIsFinishedByRepeatingIt`.
