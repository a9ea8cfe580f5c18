# H250: one look-up with an artist's token shut out a node's large reads

**Found by** a model that tested 4.0.0 under heavy reads, and had not written them.

**How it showed.** With 400,000 tracks and a rollup by label and region, one track by region got no answer, and other analysts' large reads got 429 meanwhile.

**Cause.** For each listed key, the scope first sought one track of hers among all of the label's.

**Fix.** `KeyJudge` first seeks one that is not hers, which is nearly always the first. It keeps the answer for the label's other regions. After 2 s, a read that goes on to its next page lets the waiting ones go first.
A caller's leaving shows only at the next write, since HTTP/1.1 cannot tell it from a half-closed connection.

**Test.** `KeyJudgeTest`.
