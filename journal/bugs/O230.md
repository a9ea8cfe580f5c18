# O230: a label got 404 for its own new album, and for its risers

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them.

**How it showed.** Any period across the midnight at which the label gained an album gave 404, and so did the whole list of risers.

**Cause.** The scope failed a key on a day whose edition lacked it, and a ranking looked up every key on every day.

**Fix.** A key without tracks on a day may be read if the reader knows it from another day or from the present catalogue. On a day that hides a key, the label's tracks stand in. A ranking leaves out a key that its last day hides.

**Test.** `RandomCataloguesIT`, which fails for any refusal of a key that the token owns.
