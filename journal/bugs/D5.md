# D5: a search cut an artist's sum down

**Found by** a model that tested the dashboard and had not written it.

**How it showed.** A search for one artist of a duet showed the partner with the duet's count alone.

**Cause.** `Listings.topGroups` added up only the keys that the search found.

**Fix.** Where the groups are the catalogue's, the search chooses them, and a second pass adds up each whole.

**Cost.** Such a ranking reads every listed key that fits the filters, as one without a search does.

**Tests.** `dashboard/test/parts.test.js` and `CatalogueTest`. The browser tests failed before the fix.
