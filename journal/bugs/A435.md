# A435: a quoted comma hid a header after a cut-off row

**Found by** a model that tested the fix of [A393](A393.md), and had not written it.

**How it showed.** Two files were joined, and the first ended in mid-row after `"Hello, World"`. The second's 200 rows counted with track and region swapped, as in 4.0.0.

**Cause.** The cut row's end was sought at the time's column, which the comma had moved.

**Fix.** It is the first time in any cell from that column on.

**Cost.** None.

**Test.** `CsvDumpsTest.aQuotedCommaHidesNoHeaderAfterItsRow`.
