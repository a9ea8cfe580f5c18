# S231: an unreleased album's name was shown

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them. The guessed name was known before, and only documented.

**How it showed.** An ordinary analyst's top named April's album in March, after its artist's spelling was corrected or the catalogue was removed. `album_id=al3` gave the name of an album that had been put off. A rollup by the events' album answered for a guessed name.

**Cause.** A corrected record was judged by all of its track's records, a released single's too. A missing edition embargoed nothing. An id was completed by the day's old date.

**Fix.** A corrected or dropped record keeps its own date, and its likeliest successors must be out too. Without the day's edition, only a released record of the present one shows a name. Ids are completed by the same rule. A guess gets 404.

A 404 for unreleased names alone would confirm every right guess, even of an unplayed album. So an unlisted name that the catalogue lacks gets the same one. A null count was set aside, since sums would leave it out in silence.

**Cost.** After `catalogue remove`, ordinary analysts see no rows of earlier days' rollups from it until one is stored again. Where events name artists and the catalogue has dates, unlisted names outside it need `--see-ahead`.

**Test.** `CorrectionsIT.noChangeOfTheCatalogueLiftsTheEmbargo`, `ScopeTest.aGuessAtAnUnreleasedNameThatEventsCarryReadsLikeAWrongGuess` and `RandomCataloguesIT`.
