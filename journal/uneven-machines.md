# Uneven machines

Every batch needs every shard, so the busiest server sets the rate. On 258 servers under overload the median one was 40 to 47% idle ([scale-6.md](scale-6.md)).
6.0.0 gave less to a node only if a timed loop found it 1.75 times slower for half an hour. That loop saw neither a host's theft nor a node's extra work.

## Where the time goes

Forty-eight one-core servers, once, before these changes. *Busy* is all but the idle time in `/proc/stat`.

| Events a second a server | Busy: least, median, most | The busiest |
|---|---|---|
| 17,000 | 34, 43, 85% | Two whose hosts took 38% |
| 58,000 | 49, 66, 88% | The controller's leader, and the same two, with 11% taken |
| 117,000 offered, while shards split | 58, 84, 100% | |

Who is busy lasts: the servers' figures in one minute and in another, at other rates too, had a correlation of 0.53 to 0.81. So a measurement at half of the peak says much about the peak.

One cause was the placement's own. Of 258 nodes, 253 hold shards, in zones of 84, 84 and 85. Their 253 shards gave three nodes a fourth copy, and one a second lead. There are now 252.

## The rule

Each node reports how busy its machine was in the last 30 s, and the events that each of its shards judged. A node that is over half busy, and a tenth over the mean, gives away a lead,
and then followed copies and counter copies. A node takes a piece only if it expects to stay a tenth below the giver. Both are then measured anew, which takes 42 s after the move.

[Earlier rules](overload.md#leads) let a leader hand over because it was slow, which under overload all are. Here only a difference between machines moves anything, and one place decides.

| Question | Chosen | Passed over, and why |
|---|---|---|
| What is measured? | The time in which the processors were not idle | The process's own time misses the host and the network's tunnels, which took a fifth of a core. Threads' waits for the core add up to more than all of it, and were not tried. |
| What moves? | Whole leads and copies. With one shard a node, a lead is about a fifth of its work, a followed copy a sixth, and a counter copy a twenty-fifth. | Parts of a range. The first split makes all shards split, and twice the shards [cost 11 to 15% more](storing-copies.md#each-change-by-itself). |
| Ranges by speed from the start? | No | No load has shown the speeds by then. Hosts took 1% from light servers and up to 22% from full ones. Not tried. |
| Gateways and relays? | They stay, and their nodes give other work away | Not tried |
| Why does evening out not undo it? | The controller's state records what each node gave, and evening out counts that as still there | A size for each node would make shards split. A ban kept in memory would end with the controller's leader, and everything would move back. |
| How does a ring end? | A node that turns from giving to taking counts the piece 1.5 times as dear, then 5 times, then 38 | A fixed doubt ends no ring whose costs are further off. |

## A model of 258 nodes

The real planner ran over imagined nodes in cells, of which 15% had half to four fifths of the usual speed. Moves were instant and free, and figures were off by up to 3%. This was the rule's first form, on four seeds.

| | At first | After 3 minutes | After 5 | After 14 |
|---|---|---|---|---|
| The median node's idle time | 47 to 49% | 16 to 22% | 16 to 19% | 16 to 19% |
| The rate, over that at first | 1 | 1.65 to 2.09 | 1.65 to 2.14 | 1.65 to 2.14 |
| Shifts so far | 0 | 83 to 115 | 93 to 147 | 103 to 160 |

`ShiftPlannerTest` holds the present rule to a quarter after five minutes. On 40 smaller clusters, whose true costs are up to twice or half the planner's, it shows that shifts end and that the rate is then no lower.

**Hot listeners.** With only the machine's figure, a shard whose lead cost three times the usual went round twelve modelled nodes for 29 shifts, and left the rate as it was.
With the shard's events in the report, its leader gives up its other work in 14 shifts, and the rate rises by 39%. A lead of twenty times the usual gains only 7%: one listener cannot be divided.

## Real processes

RESULTS

## Wrong guesses, and what the runs found

- **Nodes undid the controller's work.** A slow leader could give a lead to any node that led less, which is just the node that was relieved. On 6.0.0 that sent leads to the slowest node, and one trial had no verdict for 20 s.
  Now only a stand-in may do so, and an heir counts what its host takes and its quota as busy.
- **A new successor opened one slot for ever,** at a fifth of a core, so it looked slow and lost its own lead. Its memory's allowance follows what it needs, and that fell back to the files' estimate during each opening.
  The slot then did not fit, and was closed. 6.0.0 has the same code. With the real size kept, the threads that open slots were no longer among the busiest.
- Copies left before the lead did, because the lead's heirs had yet to be measured. Copies now wait for that.
- In one run the slowest node kept its work for 80 s too long. The timing fits a missed report, after which it counted as newly started. That was not proven, but a short silence no longer does so.
- Java's figure for the machine's load leaves what the host takes out of both sides of its ratio, so that is added from `/proc/stat`.

## What stands in the way

- **A copy can go only to the four or so other nodes of its zone and cell,** and a lead only to its two followers. That, and the margin of a tenth, leave the model at 16 to 19%, where the aim is 15.
- A node's fixed cost does not move. At 17,000 events a second the median server was already 43% busy.
- A step takes about a minute, and the first comes 100 s after a start. A host that takes a core for seconds still sets the rate.
- The costs are rough, so a node that becomes fast again gets back most of its work, and not all.
- A cold heir of a small shard may hand the lead on after its first slow verdict, and gets it back 30 s later.
- **Producers' shares stay uneven.** [The trial](../experiments/even-shares) was not repeated: its doubt is a loss of about a tenth of the goodput, and this machine's speed varied twofold from minute to minute.
- [T1](bugs/T1.md#a-node-half-idle-at-100-nodes) stays. An odd node now takes work from the busiest of its zone and cell under load, but its share of the copies at rest is as it was.
