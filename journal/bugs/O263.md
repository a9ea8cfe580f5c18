# O263: `plan` allowed a core far more events than real runs took

**Found by** a model that compared the manual with the results.

**How it showed.** `plan` allowed 100,000 events a second. The whole day's cluster took 40,000 to 72,000 a core, and the one with four rollups 19,000 to 26,000.

**Cause.** The rule came from an earlier build's short runs, and left rollups out.

**Fix.** It goes by those two runs' slowest hours. Each rollup costs a quarter of their difference, which is an interpolation: no run had another number of rollups, and the two differ in build and machines too.

**Cost.** Tidewell's example needs 237 cores, not 45.

**Tests.** `CostTest`.
