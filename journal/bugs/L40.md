# L40: ids from content merged plays after a field was replaced

**Found by** a model that tested the connectors and had not written them.

**How it showed.** After `album` replaced `track`, 100 of 200 plays of the old day, which had no track, were called duplicates.

**Cause.** Since A2's fix, the id hashed the lacking field as empty, and the new one not at all.

**Fix.** If a record lacks one of its day's fields, the id also hashes the fields that it was read by. Other ids are unchanged.

**Cost.** Such a record's id changes if the cluster's fields change again before it is resent.

**Test.** `RowRulesTest.playsThatLackTheirDaysFieldAreToldApartByItsReplacement`.
