# S43: small look-ups of one much-described track ended the node

**Found by** a model that tested the clients and limits and had not written them. It is a twin of [S18](S18.md) and [S21](S21.md).

**How it showed.** One id had 1,000 catalogue records of 1,000-byte values, within the limits. 120 look-ups of it as Parquet, at once, ran nodes of 640 MiB and 1 GiB out of memory.

**Cause.** Each row's details were joined into 4 MB and copied by the writer, with nothing reserved. Nor did a look-up or a short top reserve Parquet's group of rows.

**Fix.** `DetailsRoom` claims the heap for the widest row so far, and for the rows that a writer may have gathered, before a row is joined. Rows of up to 4,096 characters claim nothing.
At first they did, and a model that tested the fix showed ordinary large look-ups being cut off after their 200. It also showed streams ending at a wide row, so downloads and streams claim nothing more than they did.

**Cost.** Such reads wait for memory like large ones, and get 429 or 503 if there is none, or are cut off if their answer has begun. Each detail is read twice.

**Test.** `LargeReadTest.aLookUpReservesItsItemsDetails` and `ordinaryDetailsClaimNothingWhileTheAnswerIsWritten`.
