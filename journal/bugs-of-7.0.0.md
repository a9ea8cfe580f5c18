# The bugs of 7.0.0

Each id has a file in [`bugs/`](bugs) once it has been worked on. The [README](../README.md#known-issues) has what is open, for users. Models found, fixed and checked all of them.

## Known at 6.0.0

| Cause | Fixed | In part | Tried without success | Not reached |
|---|---|---|---|---|
| The store's marks | A2506, H2502, H2503, L2508, O2507, L903, N2504 | L19 | | |
| Halts and incidents | S2002, A2500, O2501 | L2505, S40 | | |
| Write-offs | L2900, L2902, L2903, A2906, L1030 | O902 | | |
| Listings | L2800, A2801 | | | |
| The connector | L2901, L2404, L1075 | | | |
| Imports | A2200, A2201, A2311, A2802 to A2804, H2904, H2905, O2209, O2210, O2812, N2204 | L1071 | | |
| The planner | A2712, A2713, O2101, O2207, O2105 | | | |
| Gaps in figures | A2702 to A2707, A2710, A2304, A2321 | | | |
| Outages and delays | A2100, A2700, A2001, A2701, A2708, A2709, A2711 | A910 | | |
| The embargo, and leaks | S2305, S2405, S2406, N2208 | S2907, N2205, S800, S1070 | | |
| Scopes | S2314, A2313, O2316, O2814 | | | |
| The ceiling | H2202, N2203, O2206 | | | |
| Input | A2400 to A2402, A2407 to A2409, A2805, O2410, O2411, O2813, H2403 | | | |
| PostgreSQL | All 22 | | | |
| Memory and disk | H2600 to H2603, H304, H1050, H95, H97, H2653, H2654 | H2650 | | H112 |
| Health, starts and splits | O2102 to O2104, H362, H439, H540 | H2651, H2652, H20 | H37, by an argument that a second reader accepts for power cuts | H254, H94, T1 |
| The dashboard | A2950 to O2959 | | | |
| Intervals, and what was called beyond fixing | A84, A573, L28, A65, L70, A57 | A14, A911, L16, N5, A54, L219, L15, N14 | N201 | T3 |

## Found since

Each tester's report has what it ran, and its leads: [the core](checks-7-core.md), [the clients](checks-7-clients.md), [the operator's tools](checks-7-operator.md) and [the upgrade](checks-7-upgrade.md); the same at the limits, for [the core](checks-7-limits-core.md), [the clients](checks-7-limits-clients.md) and [the operator](checks-7-limits-operator.md);
and the later fixes of [marks and catalogues](checks-7-marks.md), [figures](checks-7-figures.md) and [recovery](checks-7-receipts.md). [One privacy review](privacy-review-7.md) covers the marks and the planner, and [another](privacy-review-7-crowds.md) refused listeners, watermarks and receipts.

| By | Fixed | In part | Open |
|---|---|---|---|
| Testers of 6.0.0's code | L3001, A3002, H3003, L3020, A3021, H3023, L3024, S3040, L3041 to L3043, N3044, L3045, L3046, O3047, O3048 | | A3022 |
| Testers of the first fixes | S3060 to S3062, A3063, L3064, O3065, L3066, A3070, A3071, O3072, N3073, O3074, A3075 to A3077, O3078, S3079, H3090, L3091, O3092, O3093, A3110, N3111, A3112, A3113, O3114, A3115, A3117, A3118 | S3116 | |
| A seeded test | H2910, O3480 | | |
| The speed work, its review and its runs | H3250, N3251, H3252, N3254, H3255 | H3253 | |
| Testers at the limits | L3301, O3302, H3320, O3322, A3323, O3340 | L3321 | |
| The fixers | A3402 to A3404, L3440, H3460 | | A3400, A3401 |
| Testers of the later fixes | L3500, H3522, A3523 to A3525, O3526, N3540, N3541, A3543 | L3501, A3521, A3527, S3528, A3542 | |

H3094 is a cost that stays: one full node beside a dead one stops all events.

## What has not been checked

- **No second tester has run** the fixes of L3042, L3043, L3045, A2805 and the other lists and Parquet files, O2207, H2403, L3024, L2404, L1075, L2900, L2903, H2602, H2603, N2208, L903 and S800. Nor has one seen `Provenance` or the morning's margin.
- **Not seen to fail without their fixes:** the tests of L3041, L3046, L3091, A2704, A2707, A2710, A3063, A3110, L3045, L3064, O3065, L3066, O2101, O3114, O2207 and H2403, of the imports' input, and about half of PostgreSQL's. Their scripts, where they have any, showed the bugs before.
- **Some open bugs** have no expected failure. The README marks them with †.
- **Most tests of receipts, watermarks, orders and slow leaders** were not run on the old code, and most of their scripts' controls were not run. What testers found in those fixes was mended without another tester.
- **Changed tests** that the testers judged looser: `UploaderTest`, `DelayMarksIT`, `SlotMemoryTest` and `SkipRatesTest`, as their reports say. `CatalogueUpdateTest`'s property has no undated records. `PricesTest` no longer checks that smaller keys cost more, and `PricesIT` has lower bounds, as the prices do. `TablesTest` allows an abandoned day's last rows sooner. They found the others as strict, and `StallGuardTest` was not read.
- [The older bugs' scripts](bug-scripts-7.md) all ran after the speed work, and half of them again after the later fixes.
- The older script on a second cluster in the first's folder waits for a release that is now withheld ([N2504](bugs/N2504.md)). Its mended form needs an independent reading.
- **The speed work** has [a record under faults](checks-7-speed.md), which lists what it left out, and had few shifts of work. The fixes of N3251 and H3255 came after it. Shifts have shown no gain in goodput beyond the machines' spread.
  `DispatcherTest` allows 48 nodes 350 ms where it allowed 300, and `ShiftPlannerTest` was loosened with its rule. The script of H2651 no longer reaches a split.
- The estimator's final notes by group have no measured rate of false alarms, and no score on the heavy shapes.
- No test runs 5.0.0 against a folder or a peer of this release.
- The manual has grown by over 3,000 words since 6.0.0.
- The testers' scripts are on the branch `scripts-of-finds`, which is not to be merged.
- The fixes cost the Java client's way no measurable time ([peer-7.md](peer-7.md)). The checks of JSON's `user` and of the store's claim have not been timed.

## Leads

- Priced keys' evenings missed 8 to 10% of the time.
- With a zone out, one full survivor would stop every shard.
- Three full nodes took 1.7 million more events after a kill of all, for no known reason.
- An import's dry run passed half a day under `y=/m=/d=/h=` folders, before A3070's fix. A link hid a Delta log.
- By reading, `Horizon` takes two wrong clocks' time until the node with the right one has started. They may erase the open day early.
- A kill of all on nine small servers cost 115 s where an earlier run had 51, under another load. It was not traced, and may be a regression.
- With one follower of three that syncs in 0.9 s, batches waited up to 118 s. There was no control.
- By reading, in a new leader's first 30 s a producer that was cut off for hours can catch up without a mark.
- `Forwarder.receive` answers a round only once all its letters have answers, so one stuck shard may hold up its leader's others.
- A sum in SQL over single tracks' rows does not add up their refused listeners.
- After a broken restore of an expired day, `admin backup` fails on that day.
- `PostgresIT` stalled once in 14 runs at its first start, and `ObjectStoreIT` once failed to unmount. Neither was traced.
