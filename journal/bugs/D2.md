# D2: a title was looked up as a track's id

**Found by** a model that tested the dashboard and had not written it.

**How it showed.** After a 503, or with a title in another case outside the top 1,000, the page showed noise under that title.

**Cause.** Every failure to find the title fell back on the typed text as the key.

**Fix.** A failure is reported and nothing is looked up. A title is also sought among all listed keys in any case. Text that fits nothing gets a message, with a link to look it up as typed.

**Cost.** With titles in the catalogue, an unlisted track that the catalogue lacks takes one more click.

**Tests.** `dashboard/test/names.test.js`. The browser tests failed before the fix.
