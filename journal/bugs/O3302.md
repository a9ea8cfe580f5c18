# O3302: In cells, a gateway that is cut off stalls its producers for 6 s, and again every 20 s

**Found by** a model that had not written the code, in a recorded run with cells on the real clock.

**How it showed.** Six nodes ran in two cells of three, under a light load from nine Java clients. One node lost its links to the other nodes, while producers could still reach it.
The clients whose gateway it was waited 5.4 to 5.8 s. The others waited 1.2 s at most, so the shards had new leaders by then.
The same clients stalled again about 25 s into the cut, for 4 to 5 s, and about 47 s into it, for 3 s. After the node's first minute without the controller, the stalls ended.
It showed in both runs of the script, for three and four of the nine clients. Nothing was lost or counted twice in the recorded run.

**The promise.** FLT3: with one node cut off, verdicts resume within 3 s (5.0.0's manual). A cluster has cells by default from 256 nodes on.

**The control.** Without cells, the same cut costs every client 1.4 s, once.

**The cause,** by reading; the client's `Door` and `DoorChoice` are as in 6.0.0.

- A gateway that is cut off still answers each envelope promptly, with a ticket. So it never counts as silent. `DoorChoice.noteReply` leaves it only once letters to two different nodes have failed, and 1.2 s after the first. The first failures take seconds to come.
- `Door.tryHomeIfDue` tests the home gateway after 20 s with an empty envelope. That needs no peer, so it succeeds, and the client goes back to the node that is still cut off.

**Fix.** A gateway that has awaited answers for 0.4 s and heard none pings its cell (`CellContact`). If no node answers within another second, it fails the envelopes that it holds, and refuses new ones until one does.
That includes the empty one by which a client tests its way home. Released clients need no change, since they leave a gateway that refuses.

**Seen,** once each. Failing only the letters left waits of 4.0 s, since clients blamed the letters' nodes. With whole envelopes the longest wait in a cut of 50 s was 1.6 s.

**What is left.** A gateway that still reaches part of its cell, as when its whole zone is cut off from the other nodes but not from producers, is not covered. That was not run.

**Cost.** A gateway that hears nothing for 1.4 s for another reason has its producers send again.

**Tests.** `ForwarderTest.aDoorThatHearsNoneOfItsCellSoonFailsItsLettersAndRefusesEvenAnEmptyEnvelope` and `oneSilentLeaderIsNoCut`.
