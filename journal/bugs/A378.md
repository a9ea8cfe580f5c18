# A378: listeners and plays shared a column

**Found by** a model that tested the fixes of reads. It needs a rollup by artist with `per_key = 1`.

**Fixed.** A report gave artists' listeners as plays. It now reads their rollup only if that has the part's unit.

**Open.** A label's token that looks up several artists gets listeners for its own and plays for one whom it shares, since `KeyCompletion` lets her tracks stand in. Reading all keys by tracks once one must be would fix it.

**Test.** `TracksBesideRollupsIT`.
