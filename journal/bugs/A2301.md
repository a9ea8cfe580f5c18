# A2301: the guide's skip rate was half the truth

**Found by** a model tester of 6.0.0. With `type` in the main key, one region's skips were divided by all regions' plays.

**Cause and fix.** See [A2300](A2300.md). With two fields beside the track, a sum is whole only with `hushcount_in`.

**Test.** `WholeSumsTest.aSumOfNamedValuesHasAnUpperEndOnlyIfItHasThemAll`. Its script and control pass.
