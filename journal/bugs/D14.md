# D14: the look-up read noise for a region in lower case

**Found by** a model that tested the clients, connectors and reads and had not written them.

**How it showed.** `t1` and `se` gave "not listed", though `t1`, `SE` was listed below the 1,000 largest rows.

**Cause.** Only a key's first field was sought beyond those rows. And any track's `fr` among them hid this track's `FR`.

**Fix.** The other fields are searched for too, and a listed key of the same track that reads as typed comes first.

**Cost.** For text that is no listed key, one more top, and a search for each field that the largest rows do not explain. Each sees 10,000 rows.

**Tests.** In `dashboard/test/names.test.js`, "finds a listed region outside the largest rows in any case" and the one after it.
