# S230: a label's token read a rival's plays

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them.

**How it showed.** After a track moved to a rival, the row `label=Harbour` gave Harbour's token 877 plays for its own 100. So did a shared artist's row in a rollup by the events' own `artist`, once the rival's track was withdrawn.

**Cause.** A key's own `label` decided, even if an old edition of the catalogue had given it. And the present catalogue vouched for a row whose tracks no catalogue knows.

**Fix.** `KeyJudge` checks each track that the day's edition counted in a key against that track's latest records. A row that the events named is hidden from a scope that needs the catalogue. In a look-up, the label's own tracks stand in for a hidden row. See [the design](../editions.md).

**Cost.** A label that loses one track loses its rollup's row on the days that counted the track. It gets the noisier sum of its tracks there, or 413 if it has over 250,000. Labels no longer get rows of rollups by the events' artist or album.

**What was left until 6.0.0.** A label got an artist's row only while all her tracks were its own, so a missing row told it that she had a record at a rival, even an unreleased one. A key that the day's edition lacked was treated differently from a rival's too.
Any rule that looks at whose tracks a row holds has this leak. So `KeyJudge.tellsItsOwner` now hides every row that has neither a track nor the scope's columns. A label loses the rollups by artist and by album, and gets its tracks' sums; `["label", "artist"]` gives it exact rows.

**Test.** `ChangingCatalogueIT.aLabelCannotTellItsSharedArtistFromItsOthersByTheirRows`, `RandomCataloguesIT`, and `ScopeTest.aRowThatTheEventsNamedIsHiddenFromALabelAndItsOwnTracksStandIn`.
