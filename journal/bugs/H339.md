# H339: a stray quote held up a gzipped CSV pipe, with no note

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** 500 sound rows behind it were neither sent nor mentioned in 45 s.

**Cause.** The waits were timed beneath the inflater, which promises a byte until its end.

**Fix.** They are timed above it, and it promises one only while much input is left. So the rule of [R6](R6.md) holds for gzip too.

The tester's script and its control still fail, since they demand the guess that R6's fix withdrew from the promise.

**Cost.** The last kibibyte of a gzipped file is read on another thread, in smaller batches.

**Test.** `OpenPipeTest.norAreTheyInGzip`, which takes the same timed wait.
