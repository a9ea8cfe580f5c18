# D10: "No artist" led to every track

**Found by** a model that tested the dashboard and had not written it.

**How it showed.** Its row opened the unfiltered ranking.

**Cause.** An empty filter means none, in the address, and is refused by the nodes.

**Fix.** Listings take `without=artist`, and so does the address. An empty filter is still refused, since that is mostly a mistake.

**Cost.** One more parameter.

**Tests.** `dashboard/test/parts.test.js` and `CatalogueTest`. The browser tests failed before the fix.
