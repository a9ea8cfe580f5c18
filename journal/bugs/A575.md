# A575: a look-up added an artist's listeners to a label's or a track's plays

**Found by** a model that tested the fix of [A378](A378.md). 4.0.0 has it too.

**How it showed.** An artist and a label each had 100 listeners and 300 plays, and only the artists' rollup had `per_key = 1`. Their sum read 400.

**Cause.** `KeyList` compared units only between rollups and the tracks that stood in for another key. The random test excused such sums.

**Fix.** It compares the units of all keys. If they differ, the keys are read by their tracks, and if they still differ, the answer is 404.

**Cost.** A list that got a row of listeners beside one of plays now needs two requests.

**Tests.** `UnitsIT.anArtistsListenersAreNotAddedToATracksPlays`, and `RandomCataloguesIT`, which no longer excuses mixed sums.
