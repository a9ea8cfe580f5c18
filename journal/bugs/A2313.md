# A2313: a rival's incident marked all of a label's own database

**Found by** a model tester of 6.0.0. The endpoint dropped the rival's track and kept the incident, which then meant every key.

**Cause and fix.** See [S2314](S2314.md). 

**Test.** `CopiesTest.theIncidentsThatATokenGetsMarkTheKeysThatItReadsAsIncomplete`. Its script and control pass.
