# A332: a duet under the embargo counted twice

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them.

**How it showed.** An ordinary analyst's sum of both artists was 2,300 for 1,300.

**Cause.** Shared tracks were sought among the records that the reader may see, but rollups count the others too.

**Fix.** `Overlaps` reads whole editions. A track of which the reader sees no record is taken to be every artist's, so that no sum tells whose it is.

**Cost.** A null sum tells that two artists share an unreleased track, though not its name or id.

**Test.** `RandomCataloguesIT`.
