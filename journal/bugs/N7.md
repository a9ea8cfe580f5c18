# N7: one listener's stray event decided whether replay had output

**Found by** a model that tested privacy and had not written the code.

**How it showed.** A replay of 360 named days failed if one event lay on the 330th, and succeeded without it. A gap of over a year always failed.

**Cause.** `replay` moved its clock over a gap in one call. The next plan waited for all releases before it, and the call gave up first. A test clock also moves at most a year at a time.

**Fix.** The clock crosses a gap four days at a time, and each step waits for its releases.

**Test.** `LongReplayIT`.
