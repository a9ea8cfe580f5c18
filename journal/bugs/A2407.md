# A2407, A2408, O2410: lists as ClickHouse, PostgreSQL and NumPy print them

**Found by** a model tester of 6.0.0.

**How it showed.** `Guns N' Roses` was stored with its quotes, and `AC\DC` as `ACDC` (A2407). `{Domino}` kept its braces after 200 quoted cells (A2408). NumPy's `[11 12]` refused the file (O2410).

**Cause.** A cell that no rule for lists could read was stored as one name, with a warning only if one cell in twenty was so. ClickHouse's lists were unescaped twice, and nothing was learnt from quoted lists.

**Fix.** Under `backslashes`, a catalogue's cell that starts with `['` is left to the reader of lists. A column that begins with quoted lists may go on with bare ones. In a column of ids, bare numbers are parted at spaces.
R's `character(0)` is empty. Whatever still looks like a printout is refused by line (`PrintedLists.isPrintout`), and `--split COLUMN=` says that it is a name.

**Not covered.** A single word in square brackets among other names stays a name, with a warning if there are many: MusicBrainz has `[unknown]`.

**Tests.** Eleven cases of `CatalogueImportTest` failed before. Two that expected a warning now expect a refusal.
