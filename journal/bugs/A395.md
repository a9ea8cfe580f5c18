# A395: a lone wide row counted under a wrong key before a fallback column

**Found by** a model that tested the fixes to the clients, and had not written them.

**How it showed.** [A326](A326.md)'s row still counted in the region ` World`, if `--fallback` named its empty last column.

**Cause.** A column that is read was taken for one that cannot be empty.

**Fix.** It must be the only source of a needed part. That also covers a column of `--where`, and a catalogue's free text.

**Cost.** A sound lone row with a spare separator after such a column is refused.

**Test.** `CsvDumpsTest.aLoneWideRowIsRefusedIfItsLastColumnIsReadButMayBeEmpty`.
