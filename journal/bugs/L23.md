# L23: one slow clock and one node down refused true events as `early`

**Found by** a model that tested releases and clocks, and had not written them.

**How it showed.** One clock of three was an hour slow, and another node was down for six minutes. Every event with the true time got the final refusal `early`.
Releases had stopped, and `status` showed none as withheld.

**Cause.** Of two readings the lower counts. That is safe for closing a minute, but the ledger also refused events by it, and the controller judged by it whether a release was overdue.

**Fix.** A time is *disputed* unless a majority of the group's clocks show it, within 2 s. The leader then answers `retry` for what the log calls `early` or `late`; neither verdict changes the ledger.
`status` names the dispute, and shows a minute as withheld once it has lasted 65 s on the steady clock (`ClockWatch`).
Stopping the shard altogether was rejected: beside a *fast* clock and a dead node the lower reading is right, and all works.

**Cost.** While the time is disputed, events that really are early or late get `retry` too. A leader reads its samples of the clocks twice for each round of entries.

**Tests.** `ProposerTest.noEventIsRefusedByATimeThatIsInDoubt`, `SampledClockTest.theTimeIsDisputedUnlessAMajorityLieTogether` and `ClockWatchTest`.
