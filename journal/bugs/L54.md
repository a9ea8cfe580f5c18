# L54: a shared file that was deleted under a running node was never refilled

**Found by** a model that tested the core under faults and had not written it.

**How it showed.** The catalogue was deleted on one node at a time, and `status --wait` succeeded each time. After a rolling restart no copy was left.

**Cause.** A node went by its mapping, which outlives the file's name. Twins: it answered an offer of the file as synced, and noticed rot only in blocks that somebody read.

**Fix.** Every second, and at an offer, a node checks that the path still leads to the mapped file. If not, it writes the file anew from the mapping, or fetches it. It also checks 1 MiB of each file a second.

**Elsewhere.** Counters' files are scrubbed by their paths. A Raft replica notices the loss of its folder, but by reading not of one segment or snapshot file: see [the leads](../leads.md).

**Cost.** Each node reads 1 MiB a second of each shared file.

**Tests.** `SharedFilesTest.theOnlyCopyOutlivesItsDeletionUnderARunningNode`, `aNodeDoesNotAnswerAnOfferForACopyThatWasDeleted`, `damageThatNobodyReadsIsMended`.
