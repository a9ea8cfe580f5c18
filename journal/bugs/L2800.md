# L2800: a recovery gave up days that the backup had

**Found by** a model that tested 6.0.0 against other projects' reports of object stores.

**How it showed.** A store said that its listing was cut, and sent no continuation token. `recover` restored three of five days, gave up the others, and exited with 0.

**Cause.** Amazon's paginator stops where the token is missing, whatever `IsTruncated` says. Backups, imports, claims and marks all took that part for the whole.

**Fix.** `WholeListings` sees every page that the client gets, and fails one that neither ends the listing nor leads on. Its twins fail too: a token that repeats, a full page that does not say whether it is cut, an answer that is no listing, and the same for listings of versions, which went in circles.

**Rejected.** Going on with the first version's `marker` would serve such stores, but the reports of them are from 2020 and before.

**Cost.** Such a store stops serving once a folder outgrows one page, and says why.

**Test.** `WholeListingsTest`, which is seeded.
