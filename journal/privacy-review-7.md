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

## The speed work

Another model, which wrote none of it, read the changes to the code from a6baff4c to e4907f371. No human expert has. This section rests on reading, except where it names a run. No cluster was started for it.

**Verdict.** The leader's pace let one listener decide other listeners' minute on an idle shard, which is mended: [N3251](bugs/N3251.md). I found no way to lose an event, count one twice or use a damaged file.

### Can one listener move the others' events?

| Change | Finding |
|---|---|
| `Pace` | It could. In a run of that class alone, a part waited 40 ms after an entry of two parts, and not at all after an entry of one. The seal goes first, so the part could count a minute later. No part now waits for the pace in a minute's last 100 ms. |
| A small entry waits for the one in flight | As in 6.0.0. That one may hold only the target's event, so others can miss a seal by the time of one commit. The proof's row on rounds is the nearest to this. |
| `Forwarder` | Two envelopes that overlap make a gateway gather for the next 2 s. A letter then waits 50 ms, or up to 100 ms just after a round. It is now among A1's exceptions. |
| Light parts that pass stuck entries | One event can decide whether its part is light. That matters only after a part has waited 1.5 s, so it belongs to the exceptions for overload. |
| `ComingLeads` | The wait follows from an election, and lasts 2 s at most. |
| Shifts | `ShardHeat` counts refused events too, so one flooding listener can have a lead moved. The proof lists this. The hand-over keeps away from a minute's end, and only the planner uses the exact counts in `NodeReport.Load`. |
| The client's departures | Any listener's event keeps all of a client's lanes gathering, for up to 320 ms. That is the exception for a producer's own queues, which used to act within one lane. |

None of these feeds a published value in any other way.

### Is erasure on time?

- Files are erased before, and apart from, the checkpoints that wait. The audit that an erasure needs does not wait either.
- `HeadStart` and an unclaimed inheritance know no horizon. Each can keep listeners in memory for about 30 s past it, where the manual says "within seconds". A machine that is dropped discards its scratch keys.
- The filters that a child takes over belong to runs that it links to anyway, and go with their day.
- `FoundTokens` forgets everything when the list of tokens changes, and expiry is checked on every request.

### Safety

- **Order.** `ComingLeads` lets its batches go newest first, as a run of that class showed. The Java client has one batch under way for each shard, and stamps fence a try that it gave up. So neither this nor a light part reorders its events. A producer that sends several batches at once has no promise of order.
- **Inherited slots.** A leader hands them over only if its own epoch has proposed the split. Any other epoch's opening comes earlier in the log, and drops slots that ran ahead. A child takes them only with the very listing of its seed.
- **Chunks.** Every header and slice that comes from a file passes its checksum. A later snapshot carries the file's first checksum on, so it cannot make damage look sound.
- **Waits.** Counters, followers, checkpoints and checks of files wait at most 30 s from the first view. A child waits at most 30 s for its siblings, and a large split a minute from its leader's start. `MassRestart` counts a node for five minutes from its return, so nodes that keep restarting can put off splits for as long as they do. Repairs go on.
- **6.0.0.** Loads are reported only at level 7, shifts need loads, and both fields are left out when empty. The one new kind of file is `ledger/leads`, which is checked against the first view before it counts.

### The mark during a catch-up

The incident of [A3112](bugs/A3112.md) begins and ends by clocks, halts, and whether each shard has a leader. No event, verdict or backlog enters it. Step 13 says that whatever moves it also delays a release, which leaves out two cases:

- A change of the controller's leader during the catch-up leaves the incident for good, though no release need be late.
- Its removal waits for a look at which every shard has a leader, so a hand-over can put it off by moments.

One listener could cause either only by a flood that overloads a node. That is one of A1's exceptions.

### Tests that might fail by chance

I found none. These ran on eight cores of a busy machine, and none failed. For most of them, so few runs cannot rule out one failure in a hundred. No end-to-end test was repeated.

| Test | Runs |
|---|---|
| `ChildsElectionTest` | 396 |
| `HandshakeTest`, and the new case of `RpcTest` | 261 each |
| `FirstElectionTest` | 134 |
| The three new cases of `StateFilesTest` | 24 to 52 each |
| `HeadStartTest` | 32 |
| `SplitWithoutStallTest` | 30, and 2 with 120 seeds |
| `CellDoorTest`, `ForwarderTest`, `OverloadTest`, `ProposerTest`, `StarvedUpkeepTest`, and the new case of `RecoveryTest` | 13 or more each |
| `ShiftPlannerTest` | 3, and 2 after the last change of its rules |
| `SplitSlotsTest`, `SpareOpeningTest`, `LeadPlannerTest`, `PlannerTest`, `PlacementReconcilerTest` | 1 each |

The test of N3251's mend came later, and was only read. It uses a manual clock.
