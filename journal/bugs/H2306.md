# H2306: after `admin give-up` the export waited for ever

**Found by** a model tester of 6.0.0. Reads of the lost day give 503 for good.

**Cause and fix.** See [A2806](A2806.md). The outline marks the day, and the export passes it with a note. Exports to files or Kafka get the type `given-up`, and end with the `--from` to go on from.

**Test.** `FollowingTest.aDayThatWasGivenUpKeepsItsRowsAndHoldsNothingUp`. Its script and control pass.
