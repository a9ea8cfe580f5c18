# S377: withdrawing a corrected track undid the correction

**Found by** a model that tested the fixes of reads. 4.0.0 has it too.

**How it showed.** A track was moved to another label, or its release was put off. It was withdrawn before a day was planned with that, and another upload followed. The old label then read its plays, and the album was named.

**Cause.** The correction's edition had counted no day, and was dropped.

**Fix.** `KeptEditions` also keeps the last edition of a withdrawn track, if a retained day counted the track and its records have changed since. A restore keeps it too. The format is the same, so 4.0.0 reads such a file, but an upload to a node of 4.0.0 still drops the edition.
Keeping only the track's rows, outside any edition, would be smaller, but needs a new format.

**Cost.** The rows that differ in such editions. An upload is refused beyond 65,535 editions, which the format cannot number.
A day that is restored after its expiry has only the corrections that the catalogue in its backup had.

**Failed attempt.** Comparing just the counted and the last edition missed a row that came and went between them, in an edition that another track had kept. The seeded test found that.

**Tests.** `WithdrawalIT`, `RandomCataloguesIT` and `HistoryTest.aCountedItemKeepsItsLastRowsWhicheverEditionsAreDropped`.
