# S18: very many catalogue records of one id made reads hang

**Found by** a model that tested the clients and limits and had not written them.

**How it showed.** With a million records of the placeholder id `UNKNOWN`, a top had 28 MB, and four at once got no answer in 60 s.

**Cause.** Each answer holds and joins all of an item's records, and nothing limited their number.

**Fix.** `store` refuses a catalogue with more than 1,000 records of one id, and names the id.

**Cost.** Such a file must be cleaned first. One that 2.0.0 stored is read as before, until it is replaced.

**Test.** `CatalogueTest.anIdMayHaveAThousandRecordsAndNoMore`.
