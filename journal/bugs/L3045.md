# L3045: a catalogue of another field drops the records of every earlier day

**Found by** a model that tested the operator's tools and had not written them.

**Promise** (reference/rollups.md). "So that old days stay readable, a new catalogue keeps the records that they were counted with." Only `remove --forget` gives them up. A published value stays readable.

**Steps.** Count a day with the key `["track", "region"]` and the rollup `["label", "artist"]` from the catalogue. Read Ada's row with a token for her label. Apply settings with the key `["isrc", "region"]`.
On the next day, back up, and run `admin catalogue store --describes isrc`. Read the row again, restore the backup, and read once more.

**Expected.** The row reads 300 as before, or the command refuses until the operator says `--forget`.

**Got.** Exit 0, with no warning. The label's look-up gives 400, and its top of that day gives 200 with no rows. The restore says that the day's catalogue is "not in this backup", where it is, and changes nothing. It showed 2 of 2 times.

**Control.** If the key and the new catalogue keep `track`, the row stays.

**Cause.** `CatalogueWriter.finish` keeps editions only if the field is the same, and `CatalogueBackups.merge` has the same condition.

A second fault showed once on the way. `CatalogueEndpoints.upload` checks `--describes` against the newest plan, and not against the settings. So a catalogue of the new field is refused until the first day of that field is frozen, and that day has no rollup from the catalogue.

**Idea for the fix.** Let each edition name its field. Until then, refuse a catalogue of another field while a retained day has an edition, unless `--forget` is given. Accept a field that the settings have.

**Fix.** A catalogue of another field is refused while the stored one has an edition that a retained day was counted with. `remove --forget` is the explicit way to give those up.

A field that only the settings have is accepted too, so the first day of a new key can have its catalogue (`CatalogueTest.aCatalogueMayDescribeAFieldThatOnlyTheSettingsHaveYet`).

**A limit that stays.** Editions of two fields cannot be kept side by side. That loses nothing in silence.

**Test.** `HistoryTest.aCatalogueOfAnotherFieldDoesNotDropAnEditionThatADayNeeds`.
