# A13: a search missed text that a title contains

**Found by** a model that tested the analysts' reads and had not written them.


**How it showed.** `ΟΔΥΣ` did not find `ΟΔΥΣΣΕΑΣ`, nor `istanbul` find `İstanbul`.

**Cause.** `String.toLowerCase` gives a final sigma at a text's end, and a combining dot for `İ`.

**Fix.** `KeyFilter` folds each letter by itself, to upper and then lower case, and `ß` to `ss`. So Turkish `ı` and `i` match each other too.

**Test.** `CatalogueTest.aSearchFindsATitleInAnyCase`.
