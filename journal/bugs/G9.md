# G9: a padded key in a JSON file read as noise

**Found by** a model that tested the release and had not written it.

**How it showed.** `" US "` was another key, with a count of 0. In CSV it was refused, unless it was in quotes.

**Fix.** `KeyRecords` reads files of keys and catalogues, and takes the spaces off in every format, no-break ones too. It says how many keys it changed, and `--keep-spaces` is for events that have padded keys. Rows that hushcount wrote are exact, and are known by their `stddev` or `movement_low`.

**Test.** `KeyRecordsTest`.
