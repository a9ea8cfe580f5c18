# L1030: an HTTP answer acknowledges events after their day was abandoned

**Found by** [a fault check](../fault-checks-6.md), in which 393 events were answered `counted` after `abandon-day` had returned.

**How it shows.** Two of five nodes are dead. A request with 500 events goes to the controller's leader, and the order follows a second later.
The answer comes 4.2 s after the order's, and acknowledges 283 events that are never published. A request that is sent after the order acknowledges none. Each was tried once.

**Cause,** as the timing suggests. The sound shards give their verdicts before the fence. The node holds them while the request waits for the stuck shards,
and does not look at the view again before it answers. `declare-lost` may have the same window; no run showed it.

**Harm.** Small. The events were sent before the order returned, and it drops all unpublished events, as it says. A slow network would show a producer the same.
But the node acknowledges events of a day that it knows to be abandoned.

**Fix.** If the ledgers were replaced during a request, the node turns its acknowledgements of unpublished minutes into `retry` before it answers. After `declare-lost` nothing is withdrawn: the node cannot tell which
verdicts the survivor has, and that order says that it may lose any that were given before it.

**Test.** `EndedAccessTest.anAnswerAcknowledgesNothingOfADayThatWasAbandonedMeanwhile`.

**In 7.0.0** a request's acknowledgements are withdrawn after `declare-lost` too, and all of them, since a minute may be published without the lost ones. Sending them again counts none twice. See [A2906](A2906.md), and
`EndedAccessTest.anAnswerAcknowledgesNothingIfAShardWasDeclaredLostMeanwhile`.
