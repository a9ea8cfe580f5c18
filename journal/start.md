# The start, until each shard has a leader

## The problem

After a kill of all nodes, nine one-core servers gave no verdicts for 126 to 181 s on 6.0.0, and 258 for 174 s ([H2652](bugs/H2652.md)). On the nine, the controller led after 12 s and the last ledger after 44 s.
A cluster with next to no state needed 10 to 15 s. This page covers the time until the ledgers lead, and what competes with them. [opening-slots.md](opening-slots.md) has the rest.

Local figures are from three nodes with TLS, each pinned to one core, after `hushcount train`. The machine was shared, and its speed changed by half within minutes.

## Where the time went

One kill of all on 6.0.0, with 64 waiting clients and about 400,000 events of state. The cores were full throughout.

| Until, s | What has happened |
|---|---|
| 4.5 | The nodes listen. |
| 7.7 | The controller leads. |
| 9.0 | The ledgers' replicas start. |
| 10.4 to 11.9 | They have elected someone. Terms rose by up to two for it. |
| 13.2 to 15.5 | Each lead has been passed to a loaded copy. One node has two of the three. |
| 16.9 | The probe has its verdicts. |

| A node's 16.6 CPU-seconds | |
|---|---|
| The compilers | 5.4 |
| The main thread, with the JVM's own start | 3.3, and 1.7 in the next start |
| Handshakes, and clients' HTTP requests for routes | 1.7 |
| The counters | 0.9. With 0.5 GB led by each node, they took 6.3 of about 30. |
| Loading and judging | 1.4 |

## Changes

| Cause | Change |
|---|---|
| **The extra election.** A replica whose timer ran out behind the gate was left a candidate, and raised its term to get a new timer. That spoilt the election which another had just begun. | It goes back to following in the same term. |
| Random timers chose the winner, which then had to pass the lead on. | The gate's survey shows every log. The first in the placement with the longest one stands at once, and again until the others' gates admit it. |
| The counters loaded and recounted beside the ledgers, at the same rank or higher. | On up to four cores they wait until the node's leads are open, for at most 30 s. A release needs the ledgers too. |
| Without a view, a node finished each producer's handshake, could not check its token, and dropped it. The producer dialled again. | It hangs up before the handshake. |
| Peers' handshakes stood in one queue with hundreds of producers', at the lowest rank. So did the gates' threads. | Producers have a queue of their own. Up to 16 waiting handshakes, and the gates, rank with the verdicts. |
| The node that `train` watched never led the controller. About 290 classes and lambdas were missing from the cache. | It is watched after a kill of all, which makes it the leader. |
| Reading the node's key loaded Bouncy Castle, whose signed jars no cache can hold. | The JDK reads keys of the kind that `init` writes. |
| The log's open segment was read twice. | The first reading leaves a summary. |
| Most nodes are idle until the controller leads. | `HeadStart`: they load their last leads and open the slots meanwhile. The replicas answer nobody until a view bears the guess out. |
| Splits and moves began while nodes were still catching up. | `MassRestart` holds those that only even the load. |
| A lone first node waits 5 s for nodes that it may have forgotten. | Not in a cluster that `up` or `replay` has just made. |

## Results

The changes were timed together, and with [those to opening slots](opening-slots.md), except where a row says otherwise. The builds took turns.

| Seconds | 6.0.0 | Now |
|---|---|---|
| A kill of all, 8 clients, next to no state: the controller leads | 5.0, 5.7, 6.2 | 3.5, 3.9, 4.0 |
| Its term rises by | 1, 2, 3 | 1, 1, 1 |
| A probe has its verdicts | 8.7, 9.3, 11.0 | **7.8, 7.5, 7.4** |
| The same with 64 clients and a probe in one process, twice | 14.5, 13.0 | **14.2, 18.4** |
| `up --nodes 1` is ready, on four cores | 10.4, 9.2, 10.7 | 5.0, 4.1, 4.9 |
| Nine servers, once each: the controller leads; the last ledger leads | 12; 44 | 9.7; 22, and 44 for a split's child |

**With 64 clients there was no gain.** In one traced start the right copies led after 6.1 s, and not after 15.5. But the nodes' cores stayed full with compiling and with the clients' requests. The clients' one core was nearly full too, so that case partly times them.

On 48 servers in cells, nodes opened slots for 1.1 CPU-seconds each between seconds 6 and 11, before their first view. There was no run without the head start. `MassRestart` was not timed.

## What stands in the way

The aim for a cluster with next to no state was 5 s, and it takes 7.5.

- **The compilers take half of a small start,** and a quarter of the core for the first 25 s on real servers. Java 25's cache holds classes, but not their compiled code.
- The main thread needs 1.2 to 1.5 s, in pieces of under 0.25 s: the command line's library, which is too old to be cached, native calls, a curve's table, JSON and Jetty.
- **Up to the size at which the controller gets nodes of its own, its nodes are last.** On 48 servers, three of them that were traced opened their slots until second 26 to 33, and an ordinary node had nearly finished by 16. They do the controller's cold work first.

## What did not help

| Tried | Result |
|---|---|
| Ten times the optimizing compiler's thresholds | Its part of a start fell from 2.2 and 1.7 s to 0.7 and 0.6. But beside two usual nodes at 60,000 events a second, that node's other threads took about a fifth more for the four minutes watched. Not kept. |
| Ten times the quick compiler's thresholds; replaying the cache's profiles; both compilers at a low priority | 13.0, 11.3 and 13.8 s against 9.7, once each |
| Ten times the thresholds for 14 packages and classes that mostly run at a start | 0.3 s less compiling, on one node beside two usual ones, in four starts. Too little for such a list, which [went stale before](cold-start.md#the-lists-were-deleted). |
| Only the quick compiler | 6.1 s against the same 9.7, in a faster spell of the machine. Such a node [is far slower under load](cold-starts.md#what-did-not-help). |
| A head start on the controller's own nodes | 13.0 and 12.4 s with it, 11.2 and 11.9 without. They have no idle time to use. |

The wrong guess was that the start waits for timers. On one core nearly all of it is computing, so a wait that is removed gains little unless work goes with it.
