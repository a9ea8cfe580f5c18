# The figures against known truth, and three designs' privacy

A model that had not written the code ran this. [The privacy review](privacy-review-7-crowds.md) is apart.

**Finds.** N3540 and A3543, whose scripts pass with their fixes. N3541, by reading, whose fix was only read. A3542, of which two cases of three still show after its first fix.

## What was run

One node with real noise, and 1.5 to 4.7 million events a day from a generator of my own. Most cases ran once.

| Case | Result |
|---|---|
| Crowds of 300 to 5,000 fans on a track of their own | From 700 fans on, the day's totals held or were withheld, but for one by 0.2%. With 300 or 500 some miss, as is known. |
| 1,498 ordinary keys beside them | 98 to 99% of the shown intervals held, and all of their sums. From noon on none was withheld. |
| A crowd's key in ratios, movers, tops, risers, `get`, `top` and `export` | None shows an estimate. |
| Daily artists with 20% more events, and six crowds | All 50 ordinary ones held, with upper ends of three to four times the truth for the largest. The crowds held or were withheld. |
| `caps.per_hour`, with and without a backlog of two hours | Held, but for three keys by 2 to 6%, and chance. About as many are withheld as in 6.0.0. |
| Crowds of 1,500 and 10,000 that run dry, at epsilon 20 | Withheld. Other keys stayed narrow and right. |
| Held feeds of a 24% and a 4% region, at epsilon 20 | Each hour that they moved is `delayed`, worldwide too. So are those hours in the other regions. Whole days are not. |
| A feed that is always ten minutes late, at epsilon 20 | Hours are marked. Six hours and whole days are not. |
| 5,200 and 6,094 rows of 6.0.0, after the upgrade, `finalize` and two more days | The same, but for `delayed_as_of` and one movement's wider interval, which the changelog names. |

Not run: reports, PostgreSQL, several nodes, and failovers between a note and its resend.

## Changed tests

| Test | As strict as before? |
|---|---|
| `AccountantTest`, `AuditTest`, `LookUpsTest`, `RowMatchTest`, `SlotAuditTest`, `ReferenceLedger`, `Oracle`, `LedgerModelTest` | Yes, or stricter. |
| `AlbumListeningTest` | Yes. It now compares two estimators under the same noise. |
| `DrySpellsTest`, `EstimateErrorsTest` | Yes: the same assertions, no longer expected to fail. `aKeyThatAFewBotsLoopIsFlagged` has 500 bots, so its name says too much. |
| `DailyEstimatorTest` (A84) | Not quite. It has real caps and noise now, but 2,000 listeners where the expected failure had 1,000. |
| `SkipRatesTest`, `SkipRateIT` (A911) | **No.** The test of 1,000 to 2,900 listeners is now pinned to the estimator 6. Both new cases have 3,000. Nothing checks the first range under the new rules. Run it there too, and ask for held or withheld. |
| `DelayMarksIT` (A2709) | An easier workload, for a sound reason. A real day with a steady lag passes, as above. |
| `DelayedPeriodsTest`, `StagedCounters` | Yes. The assertions are the same. |
| `WholeSumsTest`, `SumsTest`, `PostgresIT` | Yes, for the new rule that a plain sum has no upper end. |

## Leads

- At the default epsilon, with 300,000 listeners, no hour was `delayed`, though a quarter of the events was held for three hours. That region's evening read 5,149 (4,658 to 11,424) for 3,117. 6.0.0 marks nothing either. The manual gives the four deviations, but no audience size.
- The hours of a crowd that is not yet noted can miss: 1,000 fans' second hour lay 40% above its interval in one run. Only later periods lose their upper end.
- Among 100,000 others, with a rollup of share 0.3, 6,000 listeners' skip rate of 75% read 50% (29 to 77%). Their notes did not stand out. A larger audience's narrower interval would miss.
- `send` of a pipe can wait for the uploader's room rather than the client's memory. Its watermark would then go on. This is by reading.
