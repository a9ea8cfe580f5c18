# What 7.0.0 costs an event

The work on starts, splits and messages was not to lower the events per CPU-second, and the bug fixes before it had not been timed.
Each row is `bench/run peer --minutes 1 --cases hushcount,heavy` on a fresh 32-core AMD EPYC virtual machine, in turn with 6.0.0 (55265006). All runs passed their checks.
The figures are thousands of events per CPU-second. Rows ran on different machines, so compare only within one.

| Build | Light: 6.0.0 | That build | Heavy: 6.0.0 | That build |
|---|---|---|---|---|
| The bug fixes alone (c875f286) | 177, 202, 207 | 184, 202, 203 | 290, 296, 300 | 301, 294, 471 |
| The first speed work (78c2d27d) | 252, 266, 283 | 285, 280, 265 | 451, 392, 415 | 431, 369, 355 |
| The same, going first (a7923008) | | | 441, 379, 418, 387 | 402, 368, 418, 409 |
| All of it (e4907f37) | 239, 282, 288 | 283, 290, 284 | 418, 363, 416 | 431, 366, 388 |
| With receipts, watermarks and excerpts (a7b19a6d), light only | 252, 274, 293 | 285, 273, 259 | | |

The second row looked like a loss with heavy listeners, in all three pairs. But the generator, whose code is the same, took 6 to 14% more time in those runs too. So the host had slowed, and with the order swapped the medians were 402 and 406.
The last two rows differ by less than the runs' spread. The first row's host was busy until the last run.

**Twice Flink was not attempted.** An event's cost lies mostly in the ledger's stored form, which was to stay: [full-pipeline.md](full-pipeline.md#the-roofline-and-what-stands-in-the-way). The profile of a real server is [flat](one-beat.md).
