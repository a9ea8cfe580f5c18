# A45: an artist and her album were summed with their shared tracks twice

**Found by** a model that tested the fix of [A26](A26.md) and had not written it.

**How it showed.** With the rollup `["artist", "region"]`, a look-up of an artist and an album gave a `sum` of 800 where all events were 700. An artist and one of her tracks gave 400 of 300.

**Cause.** Each key chose the rollup alone, and a rollup's key never equals a track's, so `KeyList` saw no repeat.

**Fix.** `Overlaps` asks the catalogue whether a rollup's key shares a track with another key, also one of another rollup. If so, the request is read again by tracks, where repeats are merged.
An artist whom the catalogue lacks keeps the rollup's count. A track that follows its artist is merged, as it already was in the other order, and no longer refused.

**Rejected.** Reading every mixed request by tracks would add noise where nothing overlaps. Leaving the shared track out of the sum cannot work for two rollups.

**Cost.** Such a request has the tracks' rows and noise. One that mixes a rollup with other keys costs a search of the catalogue for each track.

**The second fix.** The first left out keys that tracks cannot stand in for. A model that compared random reads with exact counts, and had not written them, got 1,008 of 934 with a key of the rollup `["track", "artist"]` beside an artist or a label.
An artist in all regions beside her track in one was also added twice, and so were two rollups without a key that has their tracks.

`Overlaps` now compares any two rollups: keys overlap if they agree in the fields that both have, and the catalogue has a track that fits both. Where reading by tracks does not end that, the `sum` is null, and so is each group that holds both keys, also in series and movers.
Two rollups that take over 250,000 tracks to compare are taken to overlap.

A refusal was rejected, since the rows of such a request are right. So was leaving out the smaller key: keys may overlap in part, and each rollup has caps of its own.
A request that names none of the catalogue's columns, such as a track in all regions and in one, keeps the plain total of its rows, which the manual promises.

**The third fix.** A model that tested the second, and had not written it, got a `change` of 1,400 for 1,000 events: two artists of a duet, of two rollups, over a period that began before one of those.
The keys did not overlap, but the track that stood in for one had the other's events too. `BridgedChanges` now asks `Overlaps` about the parts that it adds, and the change is null if they overlap.

**Tests.** `ChangedKeysTest.aTrackThatAnArtistSharesWithAnotherKeyIsInASumOnce`, and the six after it.
