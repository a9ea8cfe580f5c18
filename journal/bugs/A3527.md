# A3527: a label's report adds up two albums of one name, even if they have ids

**Found by** a model that had not written the code, in a test of [A2955](A2950.md)'s fix.

**Promise.** `artist_id` and `album_id` "tell namesakes apart", and a name that several albums have is refused (`reference/catalogue.md`).

**How it showed.** Harbour has Cy's "Gold" with 400 plays and Di's "Gold" with 800.

1. `report label=Harbour` has one row, `album,Gold,,1200,1200,1244,good`, with no note. That is so with and without `album_id`, while `get album=Gold` is refused. `get label=Harbour --group-by album` has the same row. By the code, a report's artists go by name too.
2. Two artists called Ada have different `artist_id`s, labels and years, and each has an album "Hits" without an id. `get album=Hits`, `get album=Hits artist=Ada`, the report and the dashboard add them up as `good`, although `get artist=Ada` is refused.

**Control.** With different names, each album has its own figure.

**Cause.** `PartReader.by` groups by the name alone, and `Namesakes` looks only at the key, not at `group_by`. `Namesakes.tiesOf` ties albums by the artist's name, and not by her id.

**Idea for the fix.** In a report, group albums and artists by their ids too, and fill the column `id`. Without ids, add the page's note that a row is all albums of its name. Tie albums by `artist_id`.

**Script.** `A3527-namesake-albums-are-still-added-up.py`, and with `--ids`.

**Fix.** Albums are tied by their artist's id. A report groups artists and albums by their ids too, and without `album_id` notes that a row is all albums of its name. `--group-by album` goes by name, as it is asked.

**Test.** A case of `CatalogueTest.namesakesAreNotAddedUp`, which was not run without the fix. The report's part has only the script, which passes with `--ids`. Without ids the row is still a sum, beside the note.
