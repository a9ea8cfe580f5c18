# L436: the same header after a cut-off row failed the input

**Found by** a model that tested the fix of [A393](A393.md), and had not written it.

**How it showed.** Two files whose lines all end in a separator were joined, the first cut off. The input failed at the second header, and 200 of 400 sound rows counted. 4.0.0 counted all.

**Cause.** [A328](A328.md)'s fix compared the line's last cells with the header's names, which had been split by other rules.

**Fix.** The line and the header's own text are split alike.

**Cost.** None.

**Test.** `CsvDumpsTest.theSameHeaderAfterARowCostsOnlyThatRow`.
