# H440: a shard moved wholly to nodes without the catalogue

**Found by** a model that tested the fix of [H201](H201.md), and had not written it.

**How it showed.** Three nodes were added and the old three drained, while a catalogue of 300 MB crossed a slow network. Events waited over 50 s.

**Cause.** That fix chose the leader among a shard's copies, but moves never asked who had the day's files.

**Fix.** No move begins that would leave a ledger fewer than two such nodes, unless it has fewer already and loses none.

**Cost.** Drains and growth wait for the copy.

**Test.** `SharedFileCopiesTest.noLedgerLeavesTheNodesThatHaveTheDaysCatalogue`.
