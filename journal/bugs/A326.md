# A326: a lone CSV row with moved columns counted under a wrong key

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** `Hello, World` without quotes counted in the region ` World`, if the last column was empty and the row was alone in its request, or first in a slow pipe.

**Cause.** Rows may all end in a spare separator. One row was enough to show that habit, and it then held for good.

**Fix.** The habit takes two rows, unless the last column is one that is read. Any narrower row ends it. [A395](A395.md) and [L390](L390.md) corrected both rules. A wide row with a key that starts with a space, as ` World` does, shows no habit.

**Cost.** A sound lone row with a spare separator after an unread column is refused.

**What no reader can mend.** If every row so far has a title like `10,000 Days` and an empty last column, the file has the very bytes of a sound one that ends its rows in a separator. To refuse it would refuse all those.

**Test.** `CsvDumpsTest.oneRowProvesNoHabitOfEndingInASeparatorAndAsManyNarrowerOnesEndIt`, `titlesThatWereSplitBeforeASpaceProveNoHabit` and the expected failure after it.
