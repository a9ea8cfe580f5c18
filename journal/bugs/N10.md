# N10: a missed deadline can show on average whether keys were played

**Found by** the privacy audit's timing measurements.

**Measured.** One node on two cores of a shared 32-core machine at a load of about 50, with 20,000 played keys. A coin chose played or unplayed keys for each
`POST /v1/counts`, for 100 s a row. The margins are of 99%.

| Keys | Callers | Requests | Mean ms, played | Unplayed | Difference |
|---|---|---|---|---|---|
| 100 | 4 | 28,793 | 13.623 | 13.601 | 0.022 ± 0.051 |
| 100 | 12 | 50,181 | 23.520 | 23.545 | -0.025 ± 0.095 |
| 5,000 | 4 | 2,409 | 152.0 | 151.8 | 0.2 ± 2.8 |

No difference showed. But the margins do not exclude the 0.045 ms by which the work for 100 keys differs, and the load was not tuned to the deadline.

**Why padding cannot close it.** An answer cannot leave before its work is done, and load makes the work as long as one likes. So the padded time must rise
somewhere as the work grows. Under a load that puts the work near that point, the longer work crosses it more often.

**Considered, not built.** Deadlines that double for all callers after a miss give fewer such points, but not none, and one pause would slow every reader.
Refusing a look-up that misses its deadline shows the same bit. Only work of exactly equal length closes it, which caches and the JVM do not allow.

**Fix.** Each analyst's token has [limits on look-ups](../../docs/internals/privacy-audit.md#limits-on-look-ups), in `TokenLimits`. By calculation, a day of asking every node for 100 keys now gives a guess that is right 62% of the time. Before, 15,000 requests gave 95%.

**A plain rate limit was not enough.** A program that reads its 100 keys every minute makes 1,440 requests a day, and the estimate for an attack begins at 1,800. No rate lies between them.
So look-ups past a small budget are not refused, but wait for a random time, which makes each worth 42 times less. The rate limit can then be far above ordinary use.
The wait comes before the deadline's rounding. After it, it would have to hide a step of 10 ms and not one of 45 µs.

**Also considered.** Charging only the look-ups that miss their deadline would never slow a healthy node. But a rare miss tells more than a frequent one, by a factor that depends on the jitter's tail, so there was no bound to state.

**Above 100 keys.** A second model found that the first write-up was wrong above 100 keys: it took the jitter to grow in step with the signal, but the random wait, which stops growing there, is the larger noise up to 4,200 keys.
At 1,000 keys z is 4.5. Scaling only the wait with k makes every large look-up wait for seconds, and scaling only the charge refuses ordinary reports.

A look-up now counts as many keys as the day's caps let one listener touch. What it tells is k² over the wait's variance, so any charge c is fair with a wait of 20 ms × k/√c. A token with allowance
to spare pays c = k and waits little. A busy one pays less and waits longer, and is refused only where the mean wait would pass 5 s. By the same calculation z stays under 0.7 up to 16,000 keys.

**Cost.** At 16,000 points, a look-up of 2,000 keys waits 0.9 s where it waited 0.2 s.

**Tests.** `TokenLimitsTest` plays a day of the attack, with 1 to 16,000 keys, and of ordinary use, and `RateLimitTest` checks that every kind of look-up is counted.
