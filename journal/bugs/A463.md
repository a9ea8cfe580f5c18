# A463: an unknown filter was ignored if it was also grouped by

**Found by** a model that tested the fixes of reads. 4.0.0 has it too.

**How it showed.** `export label=Harbour country=DE --key track,country` gave the world's plays in a row that said DE. So did `get` with `--group-by country`.

**Cause.** The node takes such a name for a label of the caller's own, as a file of keys may have.

**Fix.** Without a file, both commands require that the last day's keys or the catalogue have the name.

**Test.** `TracksBesideRollupsIT.anUnknownFilterIsRefusedAlsoIfItIsGroupedBy`.
