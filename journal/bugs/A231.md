# A231: with the region first in the key, a label's sum took in every track

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them.

**How it showed.** `get label=Harbour --group-by label,track` gave 877 for 100, and `--with t3` read t3 as a region.

**Cause.** `FieldValues` and `Comparison` took the key's first field for the track.

**Fix.** Both ask the catalogue which field it describes.

**Test.** `RandomCataloguesIT`, whose odd seeds put the region first, and `CorrectionsIT.aComparisonFindsTheTrackWhereTheRegionComesFirst`.
