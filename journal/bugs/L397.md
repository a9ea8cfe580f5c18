# L397: an unused Protobuf fallback refused sound records

**Found by** a model that tested the fixes to the clients, and had not written them.

**How it showed.** With `--fallback region=home.region_code`, and a registry that lacked `home`'s type, 0 of 200 records counted, though each had its region. 4.0.0 counted all.

**Cause.** [L240](L240.md)'s fix stopped at any wanted field of an unknown type, needed or not.

**Fix.** A field that a path leads into is no enum, so it matters only if present. A record that still meets an unknown type is read again without fallbacks, and taken if it needs none.

**Cost.** Such a record is read twice, and stops the connector if it needs any fallback, also one of a known type. `--where` on an unset field of an unknown type still stops it too, since that may be an enum's first value.

**Test.** `RegistryRecordsTest.aFallbackWhoseTypeTheRegistryLacksCostsOnlyTheRecordsThatReachIt`.
