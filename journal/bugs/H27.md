# H27: a producer that could not reach one node got no verdicts from its shards

**Found by** a model that tested the core under faults, and had not written it.

**How it showed.** With packets to one ingest port dropped, `send` waited for as long as the cut lasted, while the nodes all reached each other.

**Cause.** The other replicas rightly named that node as leader, and the client knew no other way to it.

**Fix.** `Detours` sends an empty request the usual way. If that fails and one through the follower succeeds, the leader's requests go in envelopes
through the follower, until the usual way works again.

**Cost.** About 3 s at the start of such a cut. Beside a silent leader, a producer sends two more empty requests every few seconds.

**Tests.** `DetourTest`.

**A changed test.** One simulated seed then got no verdicts. The simulation's producer asked only its doors for the route, and its one door was a
detour's node that had been removed since. The real client does that only in cells, and otherwise asks every node, so the simulated one now does too.
