# A3070: on a disk, a partition that the pattern passes over is closed by one late event

**Found by** a model that tested the fix of [A2802](A2802.md) and had not written it.

**Promise** (guides/import.md). The import names a file "that a pattern passes over in a subfolder or a partition such as `dt=2026-03-04`".

**Steps.** `dt=2026-03-04` has its 500 plays in `HIVE_UNION_SUBDIR_1/`. `dt=2026-03-05` has one play of 23:59:58 the day before, as partitions by arrival or local date do. Import `plays/dt=*/*.ndjson` for 03-04.

**Expected** a refusal, or 501. **Got** exit 0, and the day is closed for good with 1 (2 of 2 runs). **Control:** with the file in the partition itself, 501.

**Cause.** `ImportInput` searches only the partitions of files that the shell has named, so not one that gave no file. `DayEvidence` takes one event for a whole day.

Dry runs also passed half a day in silence, once each: on a disk, `y=2026/m=03/d=04/h=2/SUB/a.json` beside `h=1/a.json`, and `2026/03/04/late/b.json`; in a bucket, `SUB/000000_0` under `dt=*/part-*`, and `SUB/000000_0.deflate` or `SUB/x.txt` under `dt=*/*`. A link to a Delta table's partition hides its log.

**Fix.** The partitions of the wanted days are checked too, beside those that files were named in. A day under a twentieth of its neighbour's size is refused.

**Cost.** A real day that small needs `--accept`.

**Test.** `ImportInputTest.aWantedDaysPartitionIsMissedThoughNoFileOfItIsNamed` and `DayEvidenceTest.stragglersInTheNextFileDoNotPassForTheirDay`.
