# A322: `export --every` gave an abandoned day empty, twice or not at all

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them.

**How it showed.** For a day that ended at 01:19, an hourly rollup's file was empty, `--every 1h --since 1h` had plays twice, and `--since 1d` failed.

**Cause.** The cluster's last minute stood for the span's end, with the full length of `--since` before it.

**Fix.** `SpanFiles` takes the key's own last release in the span, and starts the change where that of a whole span would.

**Test.** `SpanFilesTest`.
