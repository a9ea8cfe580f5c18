# R40: an artist's album could not be grouped by album

**Found by** a model that tested the fix of [A26](A26.md) and had not written it.

**How it showed.** With the rollup `["artist", "region"]`, a key with an artist, an album and a region gave 400 if `group_by` named the album. So it was with a label.

**Cause.** `Naming` took the album for a mere label and chose the rollup, while the catalogue took it for a choice of tracks. No key has both a track and an artist.

**Fix.** A key that gives another of the catalogue's columns is never the rollup's.

**Cost.** None.

**Test.** `ChangedKeysTest.anArtistsAlbumCanBeGroupedByAlbumBesideTheRollup`.
