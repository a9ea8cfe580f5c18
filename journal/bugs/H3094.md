# H3094: one full node and one dead node stop all events, and nothing said so

**Found by** a model that tested the fix of [H2601](H2601.md), and had not written it.

**How it showed.** Of three nodes, one was full and one was down. All events got `retry`, also those of known keys, where 6.0.0 went on. Neither the manual nor `status` named that case.

**Cause.** `CounterRoom` takes a silent node to be as full as the fullest that reports, so the shard has no majority with room. The line for `status` was left out when the room was none.

**Fix.** The refusal stays. Every release then needs the full node's counters, and a ledger cannot tell a new key from a known one, so going on would stop the releases as in H2601.
`status` now says why events wait, and the manual names the case.

**Cost.** While a zone is away, one full survivor stops all events until its counter replicas have moved.

**Tests.** `LedgerServiceTest.noMoreKeysAreAcknowledgedThanAbsentCountersHaveRoomForAndMinutesStillClose` has the line, and `CounterRoomTest` the rule.

**Why no limit would do better.** The full node could be allowed rows for as long as its memory stops growing. But real traffic always brings new keys, so that only moves the limit, and uses the room that is kept for rows on their way.
Since [H2650](H2650.md), listeners no longer make a node full, so this takes keys that fill a third of its memory, long after the first warning.
