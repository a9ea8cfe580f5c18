# A review of the privacy changes of 6.0.0

A model that wrote none of these changes read them against [the proof](../docs/internals/privacy-proof.md) and the code of 5.0.0. It ran no
build, test or cluster, and only worked a few figures out again. No human expert has read them. The findings are of the code as it was at
"Name the new shapes in the reference", and may have been mended since.

## Findings

None of them breaks the daily guarantee in ordinary running.

| | Where | What is wrong | The smallest mend |
|---|---|---|---|
| 1 | `KnownKeysPlanner.choose`, `PlanPatience.timesSpent` | On a real clock, an overdue draft is thrown away and not hurried. The wait is counted from about 23:00, but reads 0 until 23:50, and then jumps to about 300. So one call both hurries the draft and gives it up, and the day has no known keys or prices. That takes a slow catalogue, or a draft that starts again late, as under a new leader. | Note the wait at the first `hurry()`, and give up two periods after that. |
| 2 | The proof, step 8 | A2 and A6 add (1 + e^ε) times their chance to delta, and the new bound does not carry them. At a year's 55.4 that term is far above 1, and A6's is 0.5 even at E = 31.5. | Add them to each day in item 2, and cut them off at the least E with δ_μ(E) ≤ 0.005δ. That is under 2.5 at the defaults, where they add under 2·10⁻¹³ to a day's δ′. |
| 3 | [The PostgreSQL guide](../docs/guides/postgresql.md) | It says that `EXPLAIN ANALYZE` tells how many rows are hidden. A role chooses the condition, so ranges on an index spell out hidden tracks' ids, embargoed ones too. Cheap leakproof conditions run before a policy, so the plan's loop counts probably give away figures and titles as well. This was not tried. | Say that a role which may write its own SQL can infer hidden values. This concerns scopes and embargoes, and no listener. |
| 4 | `Imports.close` | An import leaves no mark in the store. If the disks are put back to before it closed, and no release was marked after that state, the day can be imported again under a new secret. While releases run, that is under a minute. | Name it among the limits of rollbacks. |
| 5 | `KnownKeysDrafter.choosePrices` | The planner's look-ups are not padded in time as an analyst's are, and prices show where a hurried round stopped. The proof leaves that out as load. But it is the usual case for a large catalogue in `replay` and `admin import`. One listener has some hundreds of the keys, and a batch has 8,192. | Say so in step 11. |

## The look-ups, prices, threshold and points

The changed proof is right, and but for finding 1 the code does what it says.

- The look-ups go through the counters' ordinary call, for keys from the catalogue and from published rows. They read only the published count and listing.
  They are at most 162.1 million, and the bar is at most 3.42 deviations.
- Step 11 holds for any price of at least 1. Step 14 lies within the table's 16 steps, and a mean price of 2 within `Fitting`'s range.
- The threshold and the points follow from published values, and are frozen in the plan.

**Before an upgrade is finalized,** nothing was found that 5.0.0 refuses or judges differently.

| What a new leader writes | Why 5.0.0 agrees |
|---|---|
| Prices | `Level.rules` gives estimator 5, so they keep the old limits, and the catalogue is not looked up. |
| Thresholds | Counters read each key's from the file, whose format is unchanged, as are `Publisher` and `KnownKeyTests`. |
| The ladder's height, from 4.83 to 8.83 | 5.0.0 wrote none under 7, but it checks no range, and only reports the height. |
| Points | They are at least 48, as before. `Caps` and `CapRule` are unchanged. |

**Stored days read as before.** An old height gives the same `known_key_stddevs`, by the same arithmetic. The change to `DoubtReader` is reached only under
estimator 6, which no release has had. Days that earlier builds of 6.0.0 planned may read differently.

A small catalogue's keys are no longer all known keys. Only the look-ups replace that, so days without prices, days at the highest threshold, and days during an upgrade go without. That costs no privacy.

## Many days

The four items of step 8 hold, and `GaussianDay`, `Allowance` and `CeilingGuard` follow them. Worked out again: the inequality of item 1 on a grid, m = 2.853, and E = 31.5.
With an assumed 0.002 for the sampler's shift, 30 days come to 11.9 and a year to 55.4. A window's delta is its days times the *ceiling's* delta, also if the settings have less.

Not checked: that `largestSamplerError` is the largest, step 6 itself, and the signed statement.

## Imports

Apart from finding 4, no way was found to spend a day twice. The controller checks the account when it stages a day and again when it closes it. A race of two imports fails one of them
before it goes on to its next day. An imported day's epsilon and delta are at most the settings', which fit the ceiling on every day.

No event's time is accepted both ways. The import ends at the earlier of the first day's midnight and its first minute less the lateness, which also covers a whole day's lateness.
The command leaves the later events out, and the controller trusts it to.

Not checked: the archives' transfer, the deletion of the throw-away node's files, and a restore that is mixed with an import.

## Lateness, marks and the export

- **A whole day's lateness** admits only events of the open day, only while its ids are kept, and only after the ids were searched. They are charged as any other.
- **A release waits for its mark.** An answer counts only for the same store, writer and release. A cluster without a store or without the folder's claim, and one that was told to skip the store, publish without.
  Abandoned days and changes of the store were not followed through.
- **The export** has a policy on every table that it grants, and its views run as their caller. A missing embargo minute hides dated records, and rows with names are kept from all who are bound.
  Not checked: that the policies agree with a token's scope in every case, and the SQL sums.
