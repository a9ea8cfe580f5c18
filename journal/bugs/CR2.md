# CR2, CR3 and CR4: a day's rollups were read with the present catalogue

**What happened.**

- CR2: once an artist got an id, her earlier days read as unplayed.
- CR3: so did an artist whom the day's catalogue lacked, and a track with a time at which it was not watched.
- CR4: once a rival's track was withdrawn, a label could read the shared artist's row that held its plays.

**Cause.** A day's catalogue decides what its rollups' keys mean, but was deleted when the day ended. Reads used the present one.

**Fix.** The catalogue's file [keeps its earlier editions](../catalogue-history.md). Ids, times of release, overlaps and scopes all come from the day's own.
A key that a day did not count is read by its tracks, or refused.

**Tests.** `ChangingCatalogueIT` and `HistoryTest`.
