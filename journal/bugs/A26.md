# A26: an artist had two counts for one minute

**Found by** a model that tested the reads and had not written them, while it tried to break the fix of [R13](R13.md).

**How it showed.** With the rollup `["artist", "region"]` from 7 March, a look-up gave 600, and a series that began on the 6th gave 1,200 for the same minute. `since=7d`, `per=1w` and `group_by` artist gave 400.
Storing the catalogue again dropped its artists.

**Cause.** One day's fields decided for a whole answer whether `artist` was the rollup's field or the catalogue's column.

**Fix.** `Naming` decides it for each figure, from the days that this figure covers. A series is read in stretches. The catalogue drops only columns that the main key has.

**The second fix.** A model that tried to break this, and had not written it, showed that a row's count and its change were named alike. So with a period that reached back before the rollup, the count was the tracks' sum too.
`group_by` album of a rollup's key gave 400, and so did the rollup's own risers across its first midnight.

A count now goes by its own day alone. Over such a period the change is read apart, from the tracks that the key stands for (`Bridge`), with a duet once in a sum. Risers take the artists of earlier days' listed tracks as well.
A `group_by` that the rollup cannot answer goes to the tracks.

Adding the rollup's days to the tracks' days was not chosen: it would put two caps into one figure.

**Cost.** A series steps where the rollup begins, since the rollup has caps of its own. Its `keys` shows that. A change across that midnight is null for an artist whom the catalogue lacks. Such risers give 400 if they are grouped without the artist, where a duet would count twice.

**Tests.** `ChangedKeysTest.anArtistHasOneCountForAMinuteWhereverASeriesBegins`, and the four after it.
