# H3255: a new group could serve before a member had passed its gate

**Found by** a chance failure of `LedgerServiceTest.norDoesTheChildThatTheySplitOff`. It came with [the early election](../start.md), and was never released.

**How it showed.** The test stops one of three new copies after the first verdict, and no second verdict came. Its first steps, repeated under load, stalled once in 1,983 runs, with the third copy "waiting to hear from c".

**Cause.** A member without a mark must hear from all the others. The first in line stood as soon as its own gate opened, so two members could commit before the third had asked them. An election's time-out used to leave it that time.

**Fix.** The first in line stands early only if all other members have their marks. So a new group of several waits for its timers again, and restarts and lone founders do not. The test that failed is unchanged.
A member that is late by more than a time-out can still be stranded so, as in 6.0.0.

**Test.** `FirstElectionTest.theFirstInLineStandsWithoutItsTimerOnceTheOthersHavePassedAGate`.
