# A230: a duet counted twice

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them.

**How it showed.** Two artists' sum was 2,300 for 1,300 in a series, a period and movers, if only some of the days' catalogues had their duet. So was a top of `["artist_id", "region"]` by region.

**Cause.** Shared tracks were sought in one day's edition. The top's guard passed over an id even where the key had no name beside it.

**Fix.** `SharedEvents` seeks them in each distinct edition, and a total and a change are each null only for their own days. Reading the code showed two twins, which are fixed too: a duet across two rollups, and two albums of one name in a grouped top.

**Cost.** A sum of several keys of one rollup reads their tracks once for each edition. If an edition is gone, such a sum is null.

**Test.** `RandomCataloguesIT` and `CorrectionsIT.noRankingAddsUpKeysThatShareATrack`.
