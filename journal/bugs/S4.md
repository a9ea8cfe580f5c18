# S4: connections without a token kept everyone out

**Found by** a model that took the documented limits to their ends and had not written the code.


**How it showed.** 4,200 connections each sent a byte of a header twice a second. The node accepted nobody else.

**Cause.** At its limit the node closed only connections that were idle, and any byte ended idleness.

**Fix.** Past 4,096, each new connection ends the one that has gone longest without an admitted request. A time limit on headers was the alternative, but strangers who dial again would still hold every place for that long.

**Tests.** `CrowdedNodeIT.connectionsThatTrickleWithoutATokenKeepNobodyOut`, and `WaitingConnectionsTest`.
