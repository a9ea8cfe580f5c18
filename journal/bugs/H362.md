# H362: a slow disk escaped the follower's pace

**Found by** a model that tested the fix of [H140](H140.md), and had not written it.

**How it showed.** A follower's disk took 400 KB a second. Its pace held for 40 s and then ended. After a kill, events waited 145 s.

**Cause, by reading.** Such a disk works in fits, since it also syncs other files. A gap of 6 s passed for a stall, and with gaps of 2.5 s its speed was never measured again.

**Fix.** Only the first gap is taken for a pause. A follower that sets the pace is measured over 20 s, and has stalled only after as long, or below 4 KiB a second. One that stops answering is let go after 4 s, so a dead one slows nobody for longer. What was measured outlasts 20 s of silence, without which the pace never came back.

**Seen,** once, on a busy machine. The lag stayed under 1 MiB, and the kill cost 4 s.

**What is left.** Earlier runs had waits of 13 and 44 s once that disk was in every majority. A trace of its syncs showed the log's waiting behind a checkpoint's files and the counters' journal, at 5 s for each 2 MiB. That is the disk's own time.

**Longer fits, mended in 7.0.0.** A follower whose fits were over 20 s apart still counted as stalled each time. It now has twice its last gap, up to two minutes. When it stops for the second time, its speed is measured over the first gap too, so the pace need not wait for the next fit.
`soDoesOneWhoseFitsAreHalfAMinuteApart` was a known bug, and passes unchanged. That was not run on a real disk.

**Cost.** A slow disk that then hangs slows its shards for up to 20 s more, or twice its last gap.

**Test.** `SlowFollowersTest.oneThatWorksInFitsSetsThePaceToo`.
