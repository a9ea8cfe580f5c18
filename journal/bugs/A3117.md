# A3117: the advice on one artist's name merges every duet

**Found by** a model tester of [A2407](A2407.md)'s fix.

**Promise.** `Ada; Bo` is two artists, and a track counts whole for each (`reference/catalogue.md`).

**Steps.** Store a CSV with duets and one artist who is really named `{dps}`. It is refused: "Give --split artist= if it is a name". Do so, and read Ada.

**Expected and got.** 1,500 plays, or a warning. The file is taken without one, `Ada; Bo` is one artist, and Ada reads 500, in 2 of 2 runs. **Control.** Without the braces she reads 1,500.

**Cause.** `--split artist=` is the only way to keep such a name in CSV. It also turns off `; ` for the whole column, and the warning about lists.

**Idea for the fix.** Skip the check for printouts whenever the column's separator is given, and advise `--split 'artist=; '`.

**Fix.** The advice is `--split 'artist=; '`. With a separator that the user names, no name is taken for a printout.

**Test.** `CatalogueImportTest.theAdviceOnOneOddNameStillSplitsTheOthers` failed before.
