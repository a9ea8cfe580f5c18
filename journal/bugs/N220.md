# N220: on a closed day, a played key was answered faster

**Found by** the privacy audit's timing measurements.

**How it showed.** With no deadline, a played key of a closed day was the slower one with a chance of 0.475 ± 0.003, where 0.5 tells nothing.

**Cause.** Played keys and the stand-ins for unplayed ones were read in two loops, and only the former's points were decoded.

**Fix.** One loop reads and decodes both, and masks discard a stand-in's points. In one run each of `bench/run timing --bare`, on a heavily loaded machine, the chance was 0.487 ± 0.003 before and 0.501 ± 0.003 after. The open day's stayed, at 0.517 and 0.515 ([N10](N10.md)).

**The bound over the retention.** A difference below that margin could add up, since the limits on look-ups flowed back without end. Each node now also adds up a token's look-ups by the day that they read, and stretches the waits once a day has had
one day's allowance. What they tell then [converges](../../docs/internals/privacy-audit.md#limits-on-look-ups). A look-up's size is bounded by the caps of the days that it reads, and no longer by the open day's. Named keys of a daily rollup count up to that rollup's points; listed ones do not, since a week's ranking would wait for many seconds.

Two other ways were dropped on paper. A measured margin bounds nothing if days are kept for ever. A fixed total for each day would refuse a report for good.
The sums are in memory, so a restart renews them, and the bound is calculated, not attacked. A report that reads 2,000 keys of the last 28 days every minute comes to wait nine times as long.

**The audit's rows.** The node refused some of the audit's 100 callers for lack of heap. Repeating those reads hid that, so the node now gets more heap, any refusal ends the audit again, and every row was measured.

**Cost.** A look-up sorts its keys for each run. In those runs one key of a closed day took 50 µs against 31, but the load differed.

**Tests.** Only the audit shows the time. `CountingTest` and `ReadWorkTest` check the answers and the reads, and `TokenLimitsTest` asks about one day for 400.
