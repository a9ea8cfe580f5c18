# H39: a split's child never started beside a node that could not be dialled

**Found by** the simulation's ordeals, written by a model that had not written the ledgers. It was not shown on real processes.

**How it showed.** A node joined, the ledgers split, and one member's port dropped calls. Two children had no leader, and no minute was published until the port was mended.

**Cause.** A node knew that it had no past in a child only if one of its views had the order to split. One that skipped that view waited to hear from every member.

**Fix.** It is enough that an earlier view of the same process had the parent and not the child. No node opens a child before it is listed.

**Cost.** None.

**Tests.** `LedgerServiceTest.onlyANodeThatRanBeforeAChildWasListedKnowsThatItHasNoPastInIt`. The seed that showed it passed with this change alone.
