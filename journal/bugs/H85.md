# H85: a passing read error at a start replaced a sound witness

**Found by** a model that read the code. Another one showed it and fixed it.

**How it showed.** Reads of `witness` failed while a node started. The file was written anew and no longer vouched, which halts a cluster of one or two until `declare-moved`.

**Cause.** A failed read counted as damage, as in [L71](L71.md).

**Fix.** The file stays, and is read again at each request. Until then the witness gives no answer. It is written anew once the other nodes adopt it, or after five minutes.

**Rejected.** Answering without vouching meanwhile: the answer counts towards the majority that records a release, and the file could later vouch without that minute.

**Cost.** With a lasting bad sector there, a cluster of one or two waits five minutes before it halts and takes `declare-moved`.

**What is left.** An error that outlasts the five minutes, or a read that gives wrong bytes, still replaces the file. So does a passing error for the files of verdict totals, which then say that they are not complete.

**Seen.** Reads of a real lone node's file failed for 8 s at its start. It halted before the fix, and went on with it.

**Tests.** `UnreadableWitnessTest`. Two of its three cases fail without the fix.
