# G4: several artists in a catalogue's cell became one artist

**Found by** a model that tested the release and had not written it.

**How it showed.** With `Ada; Bo` in a cell, as `export` writes it, Ada had 110 of her 220 events and Bo was unknown. A real chart has `, ` there in half of its rows. A JSON array was refused, and so was an answer in JSON.

**Cause.** Answers join a track's rows, and only files of keys had learned to undo that ([A27](A27.md)).

**Fix.** `ListCells` splits artists, labels and dates at `; `, any column at a separator that the user names, and reads JSON arrays. A record becomes a row for each combination. An answer in JSON is read by its `rows`.

**Not guessed.** A comma, since names have their own; if a twentieth of the cells hold one, `store` warns. Titles and albums are not split, since classical ones often have `; `. So an export of a track that is on two albums gets a warning, and needs `--split`.

**Tests.** `CatalogueImportTest`, and `KeyRecordsTest.whatHushcountWritesIsReadBackExactly`.
