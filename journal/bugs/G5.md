# G5: a catalogue ignored a mistyped column, and took `NULL` for an artist

**Found by** a model that tested the release and had not written it.

**Cause.** One flag said both that a column may be absent and that its cells may be empty, and it skipped the checks for nulls too.

**Fix.** A column that `--field` names must be in the header, or in some record of JSON. Unquoted words for null are empty in CSV, and `store` says how many there were, since `None` can be a title.

**The other options.** `send`'s and `get`'s `--field`, `--fallback`, `--where` and `--group-by` already refused a column that a header lacks. A `--where` name that no record of a JSON file has now gets a warning. It is no failure, since one hour's file of a mixed source may well lack it.

**Tests.** `CatalogueImportTest.whatCannotBeReadIsRefusedWithItsCause` and `aDumpsNullIsNoArtist`, and `KeyRecordsTest.aConditionsNameThatNoRecordHasIsFound`.
