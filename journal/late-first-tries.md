# Late first tries

## The problem

Under `bench/network-faults`, one event of 100,494 was counted though its request had been refused. It entered as a
one-way cut healed, on a key kept for events at the edges of time.

The client engine, which also forwards a node's HTTP batches, resends after a try that has no answer. Ledgers remember
only counted ids, so a refusal leaves no trace. If the resend is refused as `early` and the first try arrives once the clock
has moved, the first try counts. `capped` is exposed too, when the next hour or day lifts the cap.

`LateTryTest` holds back the real engine's first request to a real ledger. Before the fix, the caller got `EARLY` and the held
request then got `COUNTED`. The checker's record did not name the event, so this is a proven bug that fits the symptom, and
not a proven account of that run.

## Options

Only the second and the last were built.

| Option | Judgement |
|---|---|
| Reset timed-out sockets | Narrows the window. A try can also wait in a paused node's receive buffer or in a leader's backlog. Kept as an extra, for a peer that has gone silent. |
| Answer `retry` for a refusal that follows an unanswered try | Was in the client briefly. It needs a deadline, so it left out the default Java client. It also took `busy` and `not the leader` as answers, though a leader gives both for entries that may still commit. |
| Remember refused ids | Costs memory for each refused event, without a bound, and an early event could never be sent again. |
| Let tries expire, and hold a refusal until they have | Delays verdicts by the try's lifetime, and needs the producer's clock or a round trip. |
| One fencing number for each shard | Every raise shuts out the other producers' batches in flight. Under overload, `busy` causes raises and raises void queued work. Every new producer must learn each shard's number. |
| **A number for each producer, and a floor** | Chosen. A raise touches nobody else, and there is normally nothing to learn. |

## The design

Each batch carries a random producer id and a try number, 16 bytes in all. The engine has one number for all its lanes,
and raises it whenever it gives up on a try. When a shard applies a batch, it notes the number, and gives no verdicts if it
has seen a higher one from that producer. The entry that refuses an event is thus the one that shuts out the earlier tries.
It takes one map look-up a batch, and no further round trip after a failover.

| Case | What happens |
|---|---|
| Leader changes, moves, restarts | The numbers are part of the replicated state and its image. |
| Rebuilt lanes | The number belongs to the engine. Retiring a lane gives up its try, which raises it. |
| Splits | A child starts with no numbers. A try names its shard, and the parent gives `retry` for listeners that have left. |
| Tries that never left | They raise the number too. That is free, so nothing has to tell a refused connection from a lost one. |
| Many producers | A shard lists only those above its floor, 4,096 at most. Then the median becomes the floor. Forgetting makes a fence higher, never lower. |
| A producer below the floor | The leader names the floor without logging the batch. The floor stays 0 until 4,097 producers have raised their numbers. |
| A flapping or buggy producer | It takes one place in the list, and cannot move the median alone. One that also invents ids can move the floor, but only to a ceiling that grows by 2³² a minute. |
| Overload | The floor rises only after 2,048 other producers had a batch judged, so each rise follows progress. |
| A shard's state goes back | Producers' numbers are then higher than needed, which is harmless. |

## A second way to the same wrong answer

If the needed fields changed between two tries, the engine called an event without the new field `INVALID`, though the
first try might have counted it. Such an event now gets `RETRY`. That first broke a test which expects `INVALID`: the
engine resent at once after `stale route`, so a try was nearly always in flight when the new route came. A lane now waits
50 ms for the route.

## Limits

- The fence covers one engine's tries. A caller that gets `retry` and sends the event through another node, or in another
  `send`, is not promised that the first request is dead.
- If `declare-lost` drops the entry that held a refusal, its fence goes with it. [A floor](bugs/L26.md) has since closed that.
- An event that was counted, and whose resend gets through only after its day is forgotten, is called `late`.

## Tests

`DispatcherTest` holds tries for up to 20 s through kills, pauses, splits and rises of the floor, and checks that no refused
event is counted. The cluster simulation delays first tries past their resends, and its oracle checks the same on real ledgers.
Its first version routed a held try on arrival, and so failed at seed 77, evidently by handing it to a child born since. A real
try is routed when it is sent. A server that forwarded tries between shards would need children to inherit the numbers.

With the ledger's check removed, the simulation fails within 30 seeds. With the engine's raise removed, 23 cases of
`DispatcherTest` fail. The ceiling and the floor are tested in parts; no real cluster has had 4,097 producers.

In one run of `bench/run faults --faults=PAUSE,KILL,PAUSE_AT_MINUTE_END,ADD_NODE` on a shared machine, acknowledgements waited
1.07, 1.72 and 1.66 s at the first three faults, with no violation. One run of `bench/network-faults 120` passed. That shows
little, since the bug was rare there.
