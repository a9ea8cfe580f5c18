# H242: Python's `send` failed behind a proxy's size limit and on slow links

**Found by** a model that read the client against the sources of nginx and CPython. It was not run against either.

**How it would show.** A batch had up to 4 MiB, and nginx takes 1 MiB by default. The 20 s meant for the answer also bounded the whole upload. And `Unsettled` did not tell events that were never sent from those that may have counted.

**Cause.** The size of a batch was fixed, its body was one write, and doubt was one local flag.

**Fix.** A 413 halves the batch, and a timeout quarters it, down to 64 KiB. The body goes in writes of 16 KiB, and an answer is read even if the server hung up on the rest. Doubt is kept for each event, and `Unsettled.in_doubt` names them. An `invalid` after a lost try is in doubt too, since a field can be added between tries.

**Cost.** Each call finds the size anew, so behind nginx a large one begins with up to two refused uploads.

**Tests.** `test_a_batch_that_a_proxy_finds_too_large_is_divided` and the two after it, against scripted servers.
