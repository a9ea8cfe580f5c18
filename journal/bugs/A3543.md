# A3543: a connector that keeps failing leaves its outage unmarked

**Found by** a model that had not written the code.

**How it showed.** Early records stopped a connector at 20:00, and more piled up behind them. It was restarted once, as Kubernetes would do, and failed again. The evening's records turned late unread, and there was no incident. That showed in two of two runs, and once with N3540's trigger.

**The promise.** watermarks.md: a connector that fails after it has worked has died, and is marked as time turns late.

**The control.** Without the restart, the incident runs from 20:00 to 23:59. So it does if the backlog is so small that the second run reaches its end before it fails.

**The cause.** `TopicBacklog.noteFailure` takes a run that has passed no moment for a first try with wrong options. That run sends a last watermark, and the source rests.

**An idea for the fix.** A run that has passed nothing must not put a stranded source to rest.

The script passed, in one run, with the fix that was then written.

**Fixed** with [A3523](A3523.md), which is the same fault. The script passes.
