# O3072: plain files are refused as an Iceberg table

**Found by** a model that tested the fix of [A2804](A2804.md) and had not written it.

**Promise** (guides/import.md). The import reads what `send` reads. 6.0.0 takes this input.

**Steps.** Import `data/exports/2026/plays.ndjson`, while `data/metadata/track_metadata.json` exists.

**Expected** that it is read. **Got** "data/ is an Iceberg table", also with `--leave-out metadata` (2 of 2 runs). **Control:** with that file called `tracks.json`, it is read.
In a bucket, `metadata/x/y/album_metadata.json` bars every import from the whole bucket. A folder `base_2026` is refused as a Hive table.

**Cause.** `LakeLayout` takes any name that contains `metadata.json`, in a bucket at any depth, in `metadata/` of any folder up to the root. No option overrules it.

**Fix.** Only the names that Iceberg gives its metadata count, such as `v3.metadata.json` and `00003-….metadata.json`.

**Test.** `ImportInputTest.aStarStandsForAPartOfOneNameAndMarkersAreNoData`.
