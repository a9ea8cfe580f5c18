# Ids and lists that an export had changed counted under other keys

**Found by** a model that fed the product files in the forms of pandas, Superset, ClickHouse, Metabase and PostgreSQL.

**How it showed.** The tracks `77.0`, `'-Xq9`, `Don\'t Stop` and `1,234,567`, and the artists `['Ada']` and `{Ada,Bo}`, were taken as they stood, without a word.

**Cause.** Each check had been written for the one column in which its fault was first seen.

**Options.** To undo the change by default would merge the real title `2.0` with `2`. To only warn would count the event under the wrong key for good, since its resend is a duplicate, and HTTP has no place for a warning.
To judge by the column's other values would make a row's verdict depend on its batch, which [A326](A326.md) showed to be a source of bugs.

**Fix.** `Alteration` lists the forms for every column. CSV refuses them by name, and `--csv restore` or `--csv as-written` settles it. Text in JSON, an event's id, and two forms that real ids often have get a warning.
A catalogue is stored whole or not at all, so there the column may decide: lists of quoted names are always read, and bare ones if the first 200 cells all are lists. A later cell that is none refuses the file.

**Cost.** A CSV producer with a real id such as `2.0` must now say so.

**Not seen by any reader.** Leading zeros that a spreadsheet has dropped, and a comma inside a name that Spark or Trino prints in a list without quotes.

**Test.** `AlteredIdsTest`, and the lists in `CatalogueImportTest`.
