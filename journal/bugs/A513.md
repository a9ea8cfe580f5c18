# A513: very large look-ups of a daily rollup wait longer than the manual said

**Found by** a model that tested the fix of [N220](N220.md), and had not written it.

**How it showed.** A report of 100,000 keys waited 8 to 11 s, where it had waited 2, and the sixth in a row got 429 for 455 s.

**Cause.** Such keys now count up to the rollup's points, as the bound needs.

**Fix.** The cost stays, and the manual states it. There is no test.
