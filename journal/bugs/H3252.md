# H3252: one slow leader held 258 servers to a third of their rate for four minutes

**Found by** a model's [run on 258 servers](../scale-7.md#rising-load), once, at e4907f37.

**How it showed.** A server was saturated at a load that left the median one 57% idle. From a zone's cut on, goodput was about 5 million a second. Its lead was shifted 3 min 10 s after the zone's return.

**Cause.** By its metrics, it refused half of its batches for three and a half minutes, and **never once asked a follower for relief.** One of them was half idle. So its 30 s never ran out, which is [O2102](O2102.md)'s fault with many producers.
Any prompt verdict, idle instant, rise of its credit or opening of a slot began them again. The metrics do not show which it was. The rule is 6.0.0's, so the speed work did not cause this.

The shift was late for another reason: a node that sends a copy is not measured, and its shard's third copy was being replaced for two minutes. That stays, since relief does not wait for a move.

**Fix.** [None of those ends a spell of slow verdicts.](../slow-leaders.md) A node that was relieved takes its lead back only with processor time to spare.

**Tests.** `OverloadTest.noBriefRespiteMakesASlowLeaderPassForSound` and `PlacementReconcilerTest.aNodeThatNeededReliefTakesItsLeadBackOnlyWithProcessorTimeToSpare`. [The run was repeated](../slow-leaders.md#on-258-servers) once, on other machines, and no server held the rate down so.
