# R464: a label of over 250,000 tracks had no page

**Found by** a model that tested the fixes of reads.

**How it showed.** The page was blank, although the label had a rollup of its own.

**Cause.** The page first looks up the subject's tracks, to learn whether it exists, and that was refused with 413.

**Fix.** That refusal shows that it exists.

**Test.** `dashboard/test/own-rollups.test.js`.
