# H540: one node that could not call out made every node unready

**Found by** a model that tested the fix of [O261](O261.md), and had not written it.

**How it showed.** One node's calls to its peers were dropped, while theirs reached it. Both peers failed `/readyz?sound=true`, and after a minute all three did. Kubernetes would have routed to none.

**Cause.** A node believed any peer that said that it could not reach it, even one that reached nobody.

**Fix.** A node takes the blame only if none of the peers that answer reaches it, or if it misses a node that one of them reaches. A peer that is cut off, or that misses a node which has just answered, no longer counts as sound.

**Cost.** If every node has a broken link, all may stay ready, as with full disks.

**The ring, mended in 7.0.0.** Three one-way cuts in a ring made all three nodes unready: the only peer that answers each one cannot call it, and seemed sound.
A node that misses a live peer now defers to a peer that misses it only if that one's id is less. So one stays ready. A test tries all 27 ways in which each of three nodes misses one other at most.

**A stopped copy.** Plain `/readyz` gave 200 after 30 s although a ledger's replica could not start, so a rolling restart went on. Such a node now answers as with `sound=true`: 503, unless no peer is sound either (`HealthTest`).

**Tests.** `SoundnessTest`.
