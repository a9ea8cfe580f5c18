# A2702: a ratio divided other tracks' figures

**Found by** a model tester of 6.0.0.

**How it showed.** A single entered the catalogue on its own day. A skip rate of 20% read 100%, with a narrow interval.

**Cause.** The two look-ups chose their sources apart. Skips were the sum of the present tracks, and plays came from a rollup, which has the tracks of each day's catalogue.

**Fix.** `LookUps.ratio` reads both keys by their tracks, unless one rollup answers for both. If one of them has no tracks to read, the ratio is withheld.

**Cost.** The denominator has the noise of its tracks.

**Tests.** `StatedBoundsIT`.
