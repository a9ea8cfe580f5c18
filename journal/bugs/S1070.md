# S1070: a role's query plans told of the rows that PostgreSQL hid from it

**Found by** a model's [privacy review](../privacy-review-6.md), by reading, and then shown on PostgreSQL 15.

**How it showed.** Two schemas differed only in a rival's embargoed tracks. `EXPLAIN ANALYZE SELECT FROM catalogue WHERE title < 'm'` and its like gave a label, an analyst
and even a role without any right different plans in them. Halving the range would spell out ids, titles and figures.

**Cause.** A row policy filters rows, but cheap comparisons run before it, use the indexes, and are estimated from statistics of all rows.

**Fix.** Readers have no right on any table but the cursor. A view has two branches. The table is in the plan only if the reader may see all of it, which an `IMMUTABLE`
function settles before the planner looks at statistics. Other readers get their rows from `SECURITY DEFINER` functions, one period a call. Records that are out have a partition of their own.

The tables keep row security, without a policy, so that a broad grant gives no row either. The first fix had dropped it, as another model found by reading.

| Option | Why not |
|---|---|
| `security_barrier` views | They let the same comparisons in. |
| Functions for everybody | An analyst's look-up of one track would read every row. |
| A join from the label's tracks, behind `OFFSET 0` | By reasoning, a forced sequential scan with `LIMIT 1` tells the place of an own row among the hidden ones. |
| Planning each period's call anew, with the labels at hand | Tried: the same for a small label, and twice as slow for a large one. |

**Cost.** Milliseconds, the median of three, with a new connection each. The tables were filled by SQL: 500,000 records, and 100,000 keys in each of 30 hours and 14 days. The small label has 500 tracks, and the large one
50,000. The machine's load was about 100, the two designs ran one after the other, and JIT was off, so the figures are rough.

| Query | Small label, before | Now | Large label, before | Now | Analyst, before | Now |
|---|---|---|---|---|---|---|
| The guide's week of the small label | 5,350 | 487 | | | 15,569 | 251 |
| The guide's former alert, with `max(hour)` | over 20,000 | 1,961 | over 20,000 | 7,944 | 6,571 | 3,408 |
| The present one, which reads the cursor | 986 | 82 | 989 | 288 | 555 | 375 |
| The top ten of `latest`, with titles | 618 | 40 | 646 | 253 | 565 | 501 |
| **One track in all 30 hours** | 23 | 1,025 | 14 | 3,414 | 26 | 22 |
| **One title in all 14 days** | 83 | 460 | 64 | 1,600 | 80 | 101 |

So a label's query of one track in a view costs as much as one of all its tracks. `hourly_of` and `daily_of` take the track, and use its index: the same rows then took 26 ms for the small label and 142 ms for the large one, at a load of about 60.

**In 7.0.0.** Any role can read each table's size and its numbers of rows and changes, and so could count the embargoed records. Blanks of their mean width now fill them up to 1,024 or the next power of four, in the temporary table too. That takes up to three times their space. Their width and the indexes' sizes still tell a little.

**What is left.** The same numbers of `label_rows` tell how many tracks the fetched labels have, and so how many are embargoed. Leaving those tracks out would take the upper end from the sums of every label that has a coming track. Padding that table, day by day, was not tried for lack of time. `TablesTest.norThoseOfALabelWhoseRowsAreFetched` is the expected failure. Times and `EXPLAIN (BUFFERS)` depend on those sizes and on where a role's own rows lie. No way from
there to a hidden value is known, and none was searched for by measuring. Only PostgreSQL 15 was run.

**Tests.** `TablesTest.noPlanTellsOfHiddenRows` failed for all three roles before. Three more cases there cover forged role names, prepared plans, broad grants and the embargo's partition.
