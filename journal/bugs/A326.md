# A326: a lone CSV row with moved columns counted under a wrong key

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** `Hello, World` without quotes counted in the region ` World`, if the last column was empty and the row was alone in its request, or first in a slow pipe.

**Cause.** Rows may all end in a spare separator. One row was enough to show that habit, and it then held for good.

**Fix.** The habit takes two rows, unless the last column is one that is read. Any narrower row ends it. [A395](A395.md) and [L390](L390.md) corrected both rules. A wide row with a key that starts with a space, as ` World` does, shows no habit.

**Cost.** A sound lone row with a spare separator after an unread column is refused.

**What was left until 6.0.0.** If every row so far has a title like `10,000 Days` and an empty last column, the file has the very bytes of a sound one that ends its rows in a separator.

**The final fix.** The reader no longer guesses. A row wider than its header is refused, and `--csv spare-separator` asks for exactly one spare cell. So a row's verdict depends on no other row, and `UsualWidth`
with the rules of A395, L390 and L525 is gone. A twin is refused too: a spreadsheet that saves such a file widens the header by an unnamed column, into which the moved cell falls.
Accepting a spare separator when the last column must be filled was considered. It still miscounts a split row that lacks its last value. The cost is that a file with that habit needs the option.

**Test.** `CsvDumpsTest.aSplitRowIsRefusedHoweverManyOthersAreSplitAlike` and the two after it.
