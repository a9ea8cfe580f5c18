# A393: a header after a cut-off row swapped columns

**Found by** a model that tested the fixes to the clients, and had not written them.

**How it showed.** The first of two joined files ended in mid-row. The 200 rows of the second counted with track and region swapped.

**Cause.** [A328](A328.md)'s fix sought the names only behind a whole row's cells, and so missed some.

**Fix.** They are sought from the cell after the time. A line without a time is already read as a header.

**Cost.** A misshapen row whose cells after the time spell nearly all the header's names fails the input.

**Test.** `CsvDumpsTest.aHeaderAfterARowThatIsCutOffSwapsNoColumns`.
