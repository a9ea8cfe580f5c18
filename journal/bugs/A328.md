# A328: joined CSV files were read under the wrong header

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** `cat` joined a file without its last line end to one with another order of columns. The second's 200 rows counted with track and region swapped.

**Cause.** The second header shared a line with a row, and so was only an invalid row.

**Fix.** If a refused row runs on into the names of another header, the input fails at that line. The header is not taken, since a listener's text could forge one.

**Cost.** A writer that quotes nothing lets such text end the input.

**Test.** `CsvDumpsTest.aHeaderOnTheLineOfARowFailsTheInputIfItIsAnotherHeader`.
