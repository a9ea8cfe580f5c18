# H441: after a label was renamed, large reads got no answer

**Found by** a model that tested the fix of [H250](H250.md). 4.0.0 has it too.

**How it showed.** A catalogue of a million tracks renamed a label of 200,000, or gained a column. A look-up of one track by region then got no answer in 100 s.

**Cause.** All editions share an index. To judge a name, each of the label's keys walked through all its rows of the other edition.

**Fix.** A search finds the border between present and former rows by halving. The present edition reads only its side, and an earlier one starts with the other. The verdict on a name is remembered, as that on its events was.

**Test.** `KeyJudgeTest.aLabelsTracksAreNotAllReadOnceAllHaveChanged`.
