# N220: on a closed day, a played key was answered faster

**Found by** the privacy audit's timing measurements.

**How it showed.** With no deadline, a played key of a closed day was the slower one with a chance of 0.475 ± 0.003, where 0.5 tells nothing.

**Cause.** Played keys and the stand-ins for unplayed ones were read in two loops, and only the former's points were decoded.

**Fix.** One loop reads and decodes both, and masks discard a stand-in's points. In one run each of `bench/run timing --bare`, on a heavily loaded machine, the chance was 0.487 ± 0.003 before and 0.501 ± 0.003 after. The open day's stayed, at 0.517 and 0.515 ([N10](N10.md)).

**Still open.** A difference below that margin could add up over the retention, and the limits on look-ups are worked out for one day. The audit now repeats a read that gets 429, but its rows over HTTP have not been measured again.

**Cost.** A look-up sorts its keys for each run. In those runs one key of a closed day took 50 µs against 31, but the load differed.

**Tests.** Only the audit shows the time. `CountingTest` and `ReadWorkTest` check the answers and the reads.
