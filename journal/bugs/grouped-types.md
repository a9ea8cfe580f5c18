# A grouped figure of one type was said to hold every type

**How it showed.** Under the table of `get label=Harbour type=play --group-by artist`, the note said that the figures were of plays, skips and saves. They were of plays alone.

**Cause.** The note went by the rows' columns, and a group's row has only the columns that it is grouped by.

**Fix.** `get`, `top` and `report` give the types of the question to the one method that writes the note.

**Test.** `RecipesIT.groupsOfOneTypeAreNotSaidToHoldEveryType`.
