# L390: one short CSV row made every later row invalid

**Found by** a model that tested the fixes to the clients, and had not written them.

**How it showed.** All rows ended in a spare separator, and row 51 lacked a cell. Of 1,000 sound rows 50 counted; 4.0.0 counted all.

**Cause.** [A326](A326.md)'s fix let any narrower row end that habit for good.

**Fix.** Once 16 rows have shown the habit, it takes as many narrower rows to end it as have shown it. One row that has plainly lost a cell says nothing about the others: its time is out of place, or it lacks a last value that is needed.

**Cost.** Until then a row with moved columns passes for one of the habit, whose shape it has. A326's test demanded that one narrower row after 20 end the habit, which is this bug; it now takes 20.
A sound narrower row among the first 16 still ends the habit, since the wider ones may then be a popular title's moved rows. Each is refused with that reason.

**Test.** `CsvDumpsTest.aShortRowSpoilsNoneOfThoseThatEndInASeparator`, and the two cases after it.
