# A45: an artist and her album were summed with their shared tracks twice

**Found by** a model that tested the fix of [A26](A26.md) and had not written it.

**How it showed.** With the rollup `["artist", "region"]`, a look-up of an artist and an album gave a `sum` of 800 where all events were 700. An artist and one of her tracks gave 400 of 300.

**Cause.** Each key chose the rollup alone, and a rollup's key never equals a track's, so `KeyList` saw no repeat.

**Fix.** `Overlaps` asks the catalogue whether a rollup's key shares a track with another key, also one of another rollup. If so, the request is read again by tracks, where repeats are merged.
An artist whom the catalogue lacks keeps the rollup's count. A track that follows its artist is merged, as it already was in the other order, and no longer refused.

**Rejected.** Reading every mixed request by tracks would add noise where nothing overlaps. Leaving the shared track out of the sum cannot work for two rollups.

**Cost.** Such a request has the tracks' rows and noise. One that mixes a rollup with other keys costs a search of the catalogue for each track, and gives 413 if comparing two rollups takes over 250,000 tracks.
Keys that differ in other fields, such as an artist in all regions and her track in one, are still added as they are given. So are two rollups without a key that has their tracks.

**Tests.** `ChangedKeysTest.aTrackThatAnArtistSharesWithAnotherKeyIsInASumOnce`, and the two after it.
