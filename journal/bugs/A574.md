# A574: beside a file of keys, an unknown filter was ignored if it was also grouped by

**Found by** a model that tested the fix of [A463](A463.md). 4.0.0 has it too.

**How it showed.** `get --catalogue tracks.csv --key track country=DE --group-by country` gave the world's 1,000 plays in a row that said DE. Germany had 100, and the field is `region`.

**Cause.** With a file, `get` checked no names, since a file may have labels of its own. But this name came from the command line.

**Fix.** The command line's names are always checked. The file's columns are still free.

**Cost.** A label that all keys share must be a column of the file.

**Test.** `TracksBesideRollupsIT.soItIsBesideAFileOfKeysWhoseOwnColumnsStillGroup`.
