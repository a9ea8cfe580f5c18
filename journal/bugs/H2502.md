# H2502: a whole replica of the bucket was refused as the store

**Found by** a model that tested the operator's tools of 6.0.0.

**How it showed.** After a total loss, `config apply` said that the replica lacked the day of the loss, although it had every object.

**Cause.** The move looked only for a day's `closed` checkpoint, and that day has only an `open` one. The backup of the open day had a rule of its own too ([L2508](L2508.md)).

**Fix.** Both ask `StoredDay.reaches`: some checkpoint of that minute or a later one has its plan, its index and every piece.

**Test.** `StoreCareTest.aReplicaHasTheDayOfALossAlthoughThatWasNeverClosedThere`.
