# A18: spaces after commas became part of the values

**Found by** a model that tried the readers on files as people save them, and had not written them.

**How it showed.** Under a header without such spaces, rows gave users and keys that begin with one. NDJSON after a line of a log was blamed on its
CSV header.

**Cause.** Padding was learnt from the header alone, and the format from the first line alone.

**Fix.** Such a row is refused with its cause. Trimming it would have given a listener of earlier files a second id. An input whose first line names
no column is NDJSON if an object starts one of the next 100 lines.

134 variants of a CSV, an NDJSON and a JSON file, as people save them, then gave the clean result, the value as typed, or a refusal.

**Cost.** None.

**Tests.** `MisleadingInputTest`: `aSpaceAfterEachCommaDoesNotBecomePartOfEveryValue` and `ndjsonAfterLinesOfALogIsNdjson`.
