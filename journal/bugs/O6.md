# O6: the controller gathered in one zone

**Found by** a model that tested the runbook and had not written it.

**How it showed.** Three nodes grew to nine, zone by zone. Three of the controller's five were then in one zone, whose loss stopped everything.

**Cause.** The controller took the first newcomers, and was only ever repaired, never balanced.

**Fix.** While all its members vote, one moves whenever that spreads it over the zones. A twin: a member that could take no more copies, as with a nearly full disk,
counted as being in no zone, so a shard's other copies could move into its zone.

**Cost.** A move of the controller, which may change its leader.

**Tests.** `PlannerTest.theControllerSpreadsOverTheZonesInWhateverOrderNodesJoin` and `aMemberThatCanTakeNoMoreCopiesStillCountsInItsZone`.
