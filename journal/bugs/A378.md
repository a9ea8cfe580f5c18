# A378: listeners and plays shared a column

**Found by** a model that tested the fixes of reads. It needs a rollup by artist with `per_key = 1`.

**How it showed.** A label's token that looked up several artists got listeners for its own, and plays for one whom it shares. A report gave artists' listeners as plays.

**Cause.** Each key chose by itself between its rollup and its tracks.

**Fix.** If tracks stand in for one key and the units then differ, `KeyList` reads all keys by their tracks. A report reads the artists' rollup only if that has the part's unit.

**Cost.** Such a list gets plays, with its tracks' noise, or 404 if one of its artists has no tracks left.

**Tests.** `TracksBesideRollupsIT`, `UnitsIT`, and `RandomCataloguesIT`, in which half of the rollups now count listeners.
