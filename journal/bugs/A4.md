# A4: a record of a key file or catalogue was taken for a header

**Found by** two models that tested the analysts' commands and the catalogue, and had not written them.

**How it showed.** A label's export had `asset_type` = `Track` and `release_type` = `Album`. `get --catalogue` and `catalogue store`
dropped that record, read all later ones by the wrong columns, and gave wrong sums with exit code 0.

**Cause.** An event's row is told from a later header by its time. Keys have no time, so any row that named most of the wanted columns passed for a header.

**Fix.** `KeyFileRows` decides. A row is a header if it has the present header's names in any order, or names the wanted columns and has another
number of cells. It is a record if it is the file's first, or repeats a name that an earlier record had in that column and has at most one further name, in a column that is not read. (At first one repeat was enough, and a model that tested the fix showed a joined header passing for a record.) Any other row that names the columns is refused, by
line. The twin is mended too: in a file of one field a later header had been read as a key.

**Cost.** Joined files of equal width but other columns are refused, where they were read. One case is still guessed: a file without records, joined to one of the same width
with other columns, has that second header read as its first record.

**Tests.** `MisleadingInputTest`: `aKeyFilesRecordThatSpellsColumnNamesIsARecord`, `aRowThatMayBeAKeyFilesRecordOrAnotherHeaderIsRefused` and `theLaterHeaderOfAFileOfOneFieldIsNoKey`.

## A ragged record

A model that tested the commands, and had not written this fix, gave one title of such an export an unquoted comma. The row had another width, so it became the header, and the sums were 200 of 600 with exit code 0.

A row of another width is now a header only if records came before it, none of them spelled a column's name, and a sound record that is not like a header follows it. Else it is refused by its line.
So a joined file of other columns without records is refused too. **Test:** `aRaggedRecordThatSpellsColumnNamesIsNoHeader`.

The same model joined a file with semicolons to one of a single column, and its header was read as a key. Such a line is now refused, unless it is in quotes.
**Test:** `aHeaderWithAnotherSeparatorAfterAFileOfOneColumnIsRefused`.

## One field, spelled in another case

Under `track,title`, the joined header `Name,Track` is read as the key `Name`. A first fix took any cell that spells the only field for a sign of a header. A model that tested it showed that this refused
an ordinary export with the records `t1,Video` and `t2,Track`, and misread ids such as `Track|Live`. It was undone.

The second fix looks at the row's key as well. A row with a cell that spells a key's column is a record if it is the file's first, if its key is no word (it has digits or a colon, as ids do), or if the row before it has the same cell. One such row clears all with that cell in that column.
A row that nothing has cleared by the file's end refuses the file, by its line. That covers `Country,Track` after `track,region` too. The cost is a refusal of a file whose keys are plain words, and in which a few scattered records have the cell `Track`.
**Tests:** `aJoinedHeaderThatSpellsTheOnlyFieldInAnotherCaseIsNoKey`, `norIsOneThatNamesOneOfTwoFields`, `aRowWhoseKeyIsAnIdIsARecordThoughItAloneSpellsTheField` and `recordsOfOneFieldMayHoldItsName`.
