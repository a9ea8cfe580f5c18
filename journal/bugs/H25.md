# H25: after a power cut, one reset clock kept the cluster down

**Found by** a model that tested the core under faults, and had not written it.

**How it showed.** All three nodes restarted, one with its clock in the year 2000. That node reached nobody, and the others waited for it at the restart gate.

**Cause.** By its clock, no peer's certificate was valid yet.

**Fix.** A node checks a peer's certificate at that certificate's start, if its own clock is earlier (`PeerTrust`). Every other check is the JDK's, as before.

A node whose clock is past its own certificate's end calls its peers as of that certificate's start. They refuse it if it has really expired. Otherwise they tell it the time, and it checks
its callers by that. Excusing callers outright would have let expired certificates in.

**Cost.** A certificate that the authority's key signed for a future date works at once. The commands sign none. A node whose own certificate has expired would call an impostor at a peer's address who has an expired key of the same years.

**Tests.** Three in `TlsTest` on a node's clock, and `WrongClockIT.nodesThatRestartFarAheadJoinAndKeepTheTimeOfTheOneThatRan`.
