# Importing past days

A customer could not load history: yesterday's events were `late`, and no cluster could take what `replay` wrote. So comparisons with last week took a week, and the first day had no known keys or prices.

## Options

| Option | Verdict |
|---|---|
| A batch program with caps, noise and files of its own | Fastest, and a second implementation of all that the proof covers. Not built. |
| Send old events to the live ledgers | They judge one day at a time, and would hold several days' listeners. Not built. |
| Record the secret and a digest first, and count the same again after a kill | Counting would have to repeat bit for bit, salts and later releases included. One difference would show two counts under the same noise. Not built. |
| **Count on a throw-away node that shares the cluster's hash of keys, and carry each closed day over as a backup's files** | Chosen. The caps, noise, plans, archives and their checks are the product's own. |

## Why a day spends once

The throw-away node shows its values to nobody, so a try that fails has spent nothing and needs no record. The controller first *stages* the day, so that counters accept its archives
while readers see nothing, and *closes* it once every shard is on two nodes. A closed day keeps a digest of its input, by which a second run skips it or fails.

Three traps:

- **Resuming.** The next day's plan reads the day before. To count that day again for the purpose would leak a second noisy copy through the plan. So a new throw-away node starts as a cluster does after a total loss, without a plan, and first restores the day before from the real cluster.
- **Two imports at once.** One could write its archives over the other's between the check and the closing. So a closing names the version that staged the day, and a counter reads the view under the lock by which it installs.
- **A rollback could forget an import.** So a cluster that was ever rolled back, has abandoned a day or has replaced a lost one imports nothing. That refuses more than it must, and needs no new state.

## The first live day

A cluster's first plan is frozen when it is created, before any import can run. So the *second* plan learns from the last imported day. In a trial with three imported days of `fans`, it had
known keys and a mean price of 1.30, and the first had neither.

`bench/run listing --days 2 --quick --imported` plans a day from the one two before it, as that second plan does. These are useful shares of 10 million listeners on seed 2, with the right share in brackets, one run each and without a cluster.

| | The cluster's own first day | The next, after an import | A later day |
|---|---|---|---|
| `playlists` | 20.1 (85.8) | 26.0 (77.7) | 26.1 (77.7) |
| `casual` | 14.4 (89.5) | 22.3 (76.3) | 22.3 (76.3) |

Generated tastes hardly move in a day, which flatters the middle column. It also assumes that the look-ups of the catalogue finish in time.

The first day's ledgers accept events from one lateness before their first minute. An import leaves those times out and marks them `incomplete`, and refuses the day if that is over an hour.

## Speed

All figures are single runs on a machine that other work loaded heavily, so they are upper bounds and no benchmark.

| Change | Input | Load average on 32 cores | Time |
|---|---|---|---|
| The clock stops at every minute, as in 5.0.0's `replay` | A first day of 280,000 events | 40 to 60 | 90% of the day after 187 s. The audit of each seal reads the whole small shard again, and took 59 of the node's 162 CPU-seconds. |
| Events go up to half an hour ahead of the clock | Three days of 300,000 events with a hint, a catalogue and three nodes | 65 to 100 | 200 s, about 60 s a day. A quarter of that carries the 48 archives over. |
| The same, on a first day without a hint | 280,000 events | 15 and rising | 80% of the day after 128 s, of which 15 s were a needless wait at the start that is now gone |

A day whose caps may rise still waits for a release at every minute once it has enough listeners. To step only when the exact traffic looks heavy would let the data decide when caps rise.
Each minute still waits for its verdicts, because only then is it known how far the clock may move if the ledger runs out of room for later minutes.

The aim of a million events a second was not measured, and is unlikely to be met: one thread reads the files, and one sends them. The index of the sorted input grows with its minutes, so memory is not quite level over the days.

`replay` also gave up at an HTTP 408 on a busy machine. The commands now repeat such a request, of which the node has taken nothing.

### In 7.0.0

The aim was 10 s for 360,000 events, and **it is missed.** One generated `fans` day ran with `--every 1d` on four pinned cores beside other work, without the cache of `train`. The builds took turns, and counted the same events.

| 6.0.0 | 7f518bba9 |
|---|---|
| 134, 135, 129 s | 83, 80, 80 s |

Three changes gave that, and were not timed singly. A replay's node has 4 counter shards in place of 48, each of which syncs every minute: their saver fell from 27 to 7 processor-seconds.
Waits are polled sooner. And [a lone founder no longer waits 5 s](start.md), which a replay with late events pays twice. `admin import` gains only the last two, since its shards must be the real cluster's. It was not timed.

| Where a first day's time went before, under a profiler | s |
|---|---|
| Waiting for the release that could raise the caps, 1,300 times | 72 |
| Moving the clock | 28 |
| Waiting for each minute's verdicts | 20 |
| Starting two nodes | 21 |

**What stands in the way.** A minute takes a seal, its audit, four entries of the controller, a witness and a round trip of events, in series. For 10 s all that would have to take 7 ms, and the audit alone takes 17.
With `caps.expected_events` no release is waited for, and that build still took 56 s on a busy machine, of which 23 were verdicts and 22 the starts.

| Not built | Why |
|---|---|
| Run ahead, and start again if a release called for a rise | With fresh noise that would read the activity twice. With the same noise, counting would have to repeat bit for bit. |
| Skip the wait once the listeners can no longer grow fourfold in 256 minutes | It might spare two thirds of the steps. But it needs a lower bound on a published value that the API does not show by minute, and a new step in the proof. |
| Send several minutes before their verdicts come | A ledger that lacks room for later minutes answers `retry`. Other listeners' events would then reorder one listener's. |
