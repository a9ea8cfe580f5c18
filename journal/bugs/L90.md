# L90: a follower could tell of its newest entry with older voters

**Found by** a model that read the core, and had not written it. It was shown in one process, and no loss was brought about.

**Cause.** When a batch comes again, Ratis forgets the changes of voters from its first entry on, and then notes them anew. It holds its lock meanwhile, but a replica's standing is read without that lock.
A gate that got such an answer could have waited for a majority of voters that had been replaced.

**Fix.** `Inbox` leaves out the entries that the log already holds, up to its last change of voters. Ratis then forgets only changes that a later leader overwrites, and those were never committed.

Taking the lock was not chosen. Ratis holds it while it syncs a vote, and gates need a replica's answer most when its disk hangs.

**Cost.** None that is known.

**Test.** `LateBatchTest.itNeverTellsOfOlderVotersWhileItTakesABatchAgain`.
