# A privacy review of 7.0.0's marks and planner

A model that had not written the changes made this review. No human expert has. It covers `Outages`, `WatchLosses`, the planner's new read, version 7 of the estimator, and step 13 of [the proof](../docs/internals/privacy-proof.md#13-marks). It rests on reading, except where it names a run.

**Verdict.** The code adds no dependence on a listener beyond the timing that the proof already leaves out. One sentence of the manual did: [N3111](bugs/N3111.md).

## Can a listener's events change whether a mark appears?

**The cluster's own incident.** `Outages.mark` reads clocks, the lateness, the first unpublished minute, halts, whether the day has a plan, and whether each shard has a leader and a majority. It reads no event, verdict or queue, and the incident names no shard or key. In a run, an outage without any event was marked.

A gap never begins before the first unpublished minute, and must last two minutes. So every mark comes with a release that is at least a minute late, as step 13 says. The step could be more exact in three ways:

- The mark tells slightly more than a release's time. It lasts, and tells a shard without a leader from other causes of delay.
- Its last minute follows from when the shard had a leader again. That can depend on how much the shard must read back, to which every listener adds a little. This is timing, and outside the proof.
- A failed audit halts the cluster because of one listener's account. That takes a faulty leader, and the halt is public anyway.

**Removing it.** The on-call guide said to remove the incident "if no event was `late`". One listener's event then decides what analysts see, which two real clusters showed. Operators must go by clocks too, as the guide now says. The cluster has since learnt to mark a long outage while producers catch up, and to remove that mark. I read that too: it goes by the same clocks.

**A watch's `incomplete`.** `WatchLosses` reads everyone's noisy keys of the delays, which step 3 pays for, and the time of release in the key. Which values it asks for depends on that time and on the period, never on a count or a listing. It is post-processing.

**`listed_only`, and withheld ratios and movements,** follow from listings, estimates and marks, which are all public.

## Do the planner and the estimator use only published values?

Yes.

- **The read at 06:23** takes the first level of the activity from the counters' look-up of a published release, with its noise, as the read at 22:55 does. That key has a whole tree, so the minute was paid for already. The result is one bit, which chooses among caps that the proof already allows.
- **Prices** have lower limits, and the same inputs. Nothing is looked up any more in a day that hid its unlisted keys.
- **`DearListening`** uses the noisy activity at the period's end and at an earlier anchor, the plan's points and prices, and the key's own estimate. It moves only the upper end.

## Can a value that 6.0.0 published change?

I found no way. The estimator's version is frozen in a day's plan, the new term is zero before version 7, and a cluster plans version 7 only after `finalize`.

In one run, three nodes of 6.0.0 counted a day with a mean price of 1.96. They were upgraded one by one, with a day planned while an old node was down, and then finalized and restarted.
After each step, every node gave the totals and three-hour changes of 198 keys at fixed minutes. None of 52,272 rows differed from its first reading in any column but `delayed_as_of`, which was not compared.

Ratios, movements and marks of old days do change, as intended. During a rolling upgrade they therefore depend on which node answers.
