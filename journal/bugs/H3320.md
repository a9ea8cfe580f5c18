# H3320: `replay` and `import` wait for ever if the temporary disk is short

**Found by** a model that had not written the code.

**Promise.** The temporary folder "needs room for the sorted input, and for the node's last days", and "a day of 300,000 events takes up to a minute" (`guides/import.md`). A command that cannot do its work exits with 1 (`commands.md`).

**How it showed.** The input was 1,000 events. The temporary folder was on a disk of 400 MiB with 45 MiB free. Neither `replay` nor `admin import` ended in 100 s, in 2 of 2 runs each. They print a full progress bar, and "shard 1 on n1: it is busy" every 10 s. Nothing names the disk. A replay of 300,000 events, whose disk reached the reserve on the way, stood at 41% until it was stopped two minutes later.

By `nodes.md` the reserve is 2 GiB on any disk of 16 GiB or more. So a laptop or a build machine with under 2 GiB free would hang on any input. That size was not run.

**Control.** With 100 MiB free, both end with 0.

**Cause.** The throw-away node keeps a real node's reserve, and answers `busy` below it. `ReplayCluster.complete` ends only when the tasks do or the node exits, and `ReplayClock.awaitVerdicts` joins without a limit. Nobody reads the node's `status`.

**Idea for the fix.** While verdicts or a release are overdue, read the node's status. Fail with its problem and the folder's name, and say that `-Djava.io.tmpdir` moves it. That would cover full memory too. Name the reserve in the guide.

**Script.** `H3320-replay-waits-for-ever-on-a-short-disk.py`, up to four minutes.

**Fix.** While its tasks run, the command reads the node's status every 5 s. If the disk or the memory stays full for 40 s, and neither the clock nor the releases move, it fails and names the cause (`Standstill`). `replay`, `admin import` and their trials share that code.

**Test.** `StandstillTest` holds the rule. The script showed the hang before, and passes.
