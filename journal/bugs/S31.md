# S31: a request that ran out of time freed memory that was still in use

**Found by** a model that tried to break the fix of [H21](H21.md), by reading. A test on a node's real HTTP server confirmed it; it was not shown on a cluster.

**How it showed.** With the forwarding thread held up, 512 requests got `retry`, and the node admitted more while it still held all their events.

**Cause.** A request gave back its share of the lane with its answer. The engine keeps the events until its own deadline, or for as long as its thread is starved, and relies on the lane for its limit.

**Fix.** The request's place and memory are given back once the engine has let its events go.

**Cost.** A starved node answers 429 sooner.

**Test.** `IngestTest.requestsThatRanOutOfTimeKeepTheirShareWhileTheirEventsAreHeld`.
