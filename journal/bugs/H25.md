# H25: after a power cut, one reset clock kept the cluster down

**Found by** a model that tested the core under faults, and had not written it.

**How it showed.** All three nodes restarted, one with its clock in the year 2000. That node reached nobody, and the others waited for it at the restart gate.

**Cause.** By its clock, no peer's certificate was valid yet.

**Fix.** A node checks a peer's certificate at that certificate's start, if its own clock is earlier (`PeerTrust`). Every other check is the JDK's, as before.

**What is left.** A clock that is past the certificates' end still cuts its node off. Excusing that would let expired certificates in.

**Cost.** A certificate that the authority's key signed for a future date works at once. The commands sign none.

**Test.** `TlsTest.aNodeWhoseClockIsYearsSlowTakesItsPeersButNoExpiredCertificate`.
