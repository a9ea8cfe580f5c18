# L3501: a receipt went unheard if the rollback had lost its producer's token

**Found by** a model that tested [receipts](../receipts.md), and had not written them.

**How it showed.** A token was created after the images were taken. They were put back, the port refused the running producer, and a minute that had read 1,100 was published again as 100, 2 of 2 times.

**Cause.** A receipt could be shown only on a connection that a token had opened.

**Fix.** A client whose token is refused greets with its receipt instead. The node checks it, and hangs up. A receipt proves itself, and halts only a cluster that did lose something. To fit a greeting, it names 20 shards at most, leaders first.

**What is left.** Over HTTP a request with an unknown token is still refused before its receipt is read.

**Test.** `ReceiptsIT.anIdleJavaClientShowsItAlsoIfItsTokenIsLostWithTheRest`.
