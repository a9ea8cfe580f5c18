# H2403: a producer with a balancer's URL and a node's stood still

**Found by** a model tester of 6.0.0.

**How it showed.** With both kinds of URL and 1% of invalid events, a producer got 11 to 28% of its events counted.

**Cause.** Only a proxy's route names a run. The client took its URLs in turn, and closed every connection each time that the run came or went.

**Fix.** A producer that was once served straight by a node takes no run again. The run only keeps a rehearsal's proxy from leading to the live nodes, and this producer was given one of those nodes.
To keep the known run was the other way, but after `abandon-day` such a producer would then wait for a proxy that may be dead.

**Test.** `GreetingTest`.
