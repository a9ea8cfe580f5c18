# H93: a replica that failed as soon as it led won every election

**Found by** `LastingFaultTest`'s case 14, in two whole runs in a row. Alone it passed 15 times of 15; repeated in a warm JVM, it stalled within seconds.

**How it showed.** In 30 s the term rose from 2 to 72, and no write was acknowledged. Nothing was lost.

**Cause.** A replica whose reads fail starts well, and fails only once it has something to apply. With no leader that is when it has been elected itself. It started again after a quarter of an election time-out, and was
elected again before either of the others. Its pause never grew, since each short run took as much off it as the failure had added.

**Wrong guess.** That the leaving leader and its successor passed the lead back and forth. Ratis's log showed that the failing replica held every term.

**Fix.** The pause doubles with each failure, and falls only after twelve election time-outs without one.

**Test.** That case, unchanged, which reaches the fault only by timing. Repeated in warm JVMs it now passed 48 times of 48, with no term above 6.
