# A2304: a sum of listed keys passed for whole

**Found by** a model tester of 6.0.0.

**How it showed.** 24,000 skips read `rough`, at most 16,402, and their rate of 20% read 9.1% to 13.7%.

**Cause.** That of [A2703](A2703.md).

**Fix.** The same.

**Cost.** The same.

**Tests.** `StatedBoundsIT`, `FigureCasesTest`.
