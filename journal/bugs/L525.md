# L525: a padded column spoiled CSV rows that end in a separator

**Found by** a model that tested the fix of [A326](A326.md), and had not written it.

**How it showed.** None of 1,000 sound rows counted. 4.0.0 counted all.

**Cause.** That fix took any cell that starts with a space for the rest of a split title.

**Fix.** Only a key field's cell is such a sign, and only if the last column may be empty.

**Cost.** A file is refused if its rows end in a spare separator and all have such a key.

**Test.** `CsvDumpsTest.aPaddedColumnSpoilsNoRowThatEndsInASeparator`.
