# A2001: the cluster did not mark its own outage

**Found by** a model tester of 6.0.0.

**How it showed.** The cluster was down from 22:00 to 01:00 UTC. The backlog was `late`, the empty hours were published, and 18,002 plays read 12,125, `good`.

**Cause.** Ledgers refuse by the clock, also for a time in which they could take nothing. Only operators added incidents.

**Fix.** The controller's leader notes when each ledger shard could last take events: it had a leader, the day had a plan, and nothing halted the cluster. When a gap of two minutes or more ends, `Outages` adds an incident for those of its minutes that will be late when they are sent. It is logged before they are published.
A mark from `late` verdicts would be exact, but one listener could cause it. So the rule presumes that producers reconnect within a minute, and send in order at three times their usual rate.
Nothing new is stored. A new leader counts from the first unpublished minute, since a shard without a leader seals nothing.

**Cost.** It marks too much if the controller changes its leader while releases have long been withheld for another reason, or if producers catch up faster. An operator can remove such an incident.
It marks too little if they are slower, or if a shard has a leader and answers `retry` for hours. Those are cases of [A910](A910.md).
A clock that leaps marks nothing, and nor does a test clock. The first version did mark a leap, and so marked the script's control too. A machine that is suspended with its steady clock looks like a leap, so that outage was missed, until [A3118](A3118.md) had leaps marked again.

**Tests.** `OutagesTest`.
