# Marking delayed periods

**The problem.** An event counts in the minute in which it arrives, since a published minute never changes. A feed that was held for 50 minutes
therefore gave a flat track one hour of 1,500 events and one of 10,500, and movers said `moved: true` ([G6](bugs/G6.md)). Exact counts of late events would tell of single
listeners, so the mark has to come from noisy values that the budget pays for.

## Which events to sample

Only the last option was built. The others were judged by arithmetic.

| Option | Why not, or why |
|---|---|
| One bit for each listener: "was delayed today" | The least noise, but it needs state, misses a listener's second outage, and gives no share to compare with. |
| The estimates' counted tier, with a stride of points / 12 | A norm of 12. Under generous fixed caps it samples nothing: at a million points, one event in 83,334. It is also absent without estimates. |
| The 32 unused of the tallies' squared norm of 1,024 | It would leave the counts' noise as it was, but is 0.03% of the budget, so its noise would be about 3.6 times as large. |
| **Marks at powers of 4 along the listener's points** | No state, and a norm of 4 at 120 points and 10 at a million. Half of all first events are sampled under any caps. |

Powers of 2 have the same signal for their noise, and twice the rows. The sample weighs light listeners more, which does not matter for an outage, since that holds everyone's events alike.

## Which keys

A key for each quarter of an hour in which events happened would need about 100 keys for a day's series, for each region. A key for each *number of quarters passed* needs 5 at the default lateness
and 14 at a day's, since the tree already says when the events arrived. Classes by the length of the delay, in powers of 2, would need as few, but cannot say on which side of an hour an event happened.

The whole sample has a key of its own, with a tenth of the share. Taking the prompt events as the whole would mark every period of a feed that is always three minutes late.

## What it sees

[Results](results-of-4.0.0.md#delayed-periods) has the figures. The noise on an hour's moved events is about 2,050 sampled events. It is the sum of four classes, each read at quarters of an hour, where the
tree's noise is about twice that of its anchors. Windows on the anchors would halve it, but hours do not end there.

## Choices in reading

- **A running total has no mark.** What moved out of it is known only later, and a release must always read the same. A download takes `since` instead.
- **`moved` is null, not false.** The track may have risen as well.
- **A small region shares everyone's mark.** Otherwise a whole service's outage would mark only its largest countries.

## Not done

- A source that is steadily late for over 5% of its events gets most short periods marked. That is true, but a comparison with the usual share would be of more use.
- Events that are refused as `late` mark nothing. Sampling them needs state for listeners who have no counted event, and their resends depend on load, which the proof excludes.
