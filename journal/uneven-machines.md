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

Each node reports how busy its machine was in the last 30 s, and the events that each of its shards judged. A node whose figures stay over 70% for 30 s, and a fifth over the mean, gives away a lead,
and then followed copies and counter copies. The taker must expect to stay 15% below the giver, and so must a leader that sends a copy, unless it stays under 70%. Both are then measured anew, which takes a minute after the move.
Work goes back when its node would manage it, and a lead also when its taker's listeners pass the planned memory.

[Earlier rules](overload.md#leads) let a leader hand over because it was slow, which under overload all are. Here only a difference between machines moves anything, and one place decides.

| Question | Chosen | Passed over, and why |
|---|---|---|
| What is measured? | The time in which the processors were not idle | The process's own time misses the host and the network's tunnels, which took a fifth of a core. Threads' waits for the core add up to more than all of it, and were not tried. |
| What moves? | Whole leads and copies. With one shard a node, the planner takes a lead for 29% of its work, a followed copy for 11%, and a counter copy for 3%. | Parts of a range. The first split makes all shards split, and twice the shards [cost 11 to 15% more](storing-copies.md#each-change-by-itself). |
| Ranges by speed from the start? | No | No load has shown the speeds by then. Hosts took 1% from light servers and up to 22% from full ones. Not tried. |
| Gateways and relays? | They stay, and their nodes give other work away | Not tried |
| Why does evening out not undo it? | The controller's state records what each node gave, and evening out counts that as still there | A size for each node would make shards split. A ban kept in memory would end with the controller's leader, and everything would move back. |
| How does a ring end? | From its second turn from giving to taking, a node counts the piece three times dearer with each | A fixed doubt ends no ring whose costs are further off. |

## The first rule failed on real servers

It acted from 50% busy and a tenth over the mean, after 12 s, and took a lead for a fifth of a node's work. In a model it left the median node 16 to 19% idle, with 100 to 160 shifts among 258 nodes.
Then it ran once on 48 one-core servers, and once on nine.

| What happened | Why | Now |
|---|---|---|
| 62 shifts in eight minutes, from the cold first one on. Nodes led 0 to 3 shards, and under overload several leads had to go back. | At 50% a compiler's burst looks like a slow machine. | The higher marks and the longer time. On the recorded figures of both runs of 48, the same ratio and time from 60% on name at most six servers at once, apart from a zone's return. |
| Under overload, nodes with two leads were about 90% busy, and their givers 36 to 50%. | A lead was nearer a third of the work. | It counts for 29%. |
| **One server set the rate for two minutes, with the median 34% idle.** | It was told to send a copy while it was saturated. It sent 30 MB a second, and a node that copies is not measured, so it got no relief. | The sender must have time. |
| On the nine, nodes led 0 to 1,757 MB, where the mean was 950. | Shards grow after they have shifted, and a restart waits for the node that leads most. | A taker stays within 80% of the planned memory, and gives leads back at 100%. |

The model had missed all four: its moves were free, its noise lasted one report, and its shards did not grow.

## A model of 258 nodes

The real planner ran over imagined nodes in cells, of which one in six had half to four fifths of the usual speed. Moves are still instant and free, so this shows that the rule ends, and at best what it gains. There were two seeds, and the figures are from before the last three changes below.

| | At first | After 5 minutes | After 9 |
|---|---|---|---|
| The median node's idle time | Over 40% | 21 and 24% | 19 and 21% |
| The rate, over that at first | 1 | 1.73 and 1.86 | 1.79 and 1.98 |
| Shifts so far | 0 | 60 and 72 | 72 and 79 |

`ShiftPlannerTest` has those runs. On 40 smaller clusters, whose true costs are drawn from a range of about threefold, it shows that shifts end and that the rate is then no lower.

**Hot listeners.** With only the machine's figure, a shard whose lead cost three times the usual went round twelve modelled nodes for 29 shifts, and left the rate as it was.
With the shard's events in the report, its leader gives up its other work in 17 shifts, and the rate rises by 39%. A hot shard still sets the rate once it fills a node alone, since one listener cannot be divided.

## Real processes

Nine nodes on five cores had CPU quotas of half a core, but two had 26% and 30%. They had only the quick compiler, and their files in memory. One producer sent a light load for about three minutes, and then an overload for 40 s.
Other work ran on the machine, and the same load took up to twice the processor time from one minute to the next. These runs did not check counts.

| Build | Runs | Goodput, thousands a second | The median node's idle time |
|---|---|---|---|
| 6.0.0 | 2 | 96, 78 | 35 to 56% |
| The first rule, after a lighter load | 3 | 105 and 90, with the faults below; 188 | 20 to 40% in the first two; 5 to 8% |
| The higher marks | 1 | 101 | 24 to 54% |
| Also averages for giver and taker, while tests ran on the same cores | 1 | 100 | 27 to 33% |

**So no gain of the present rule is shown beyond the spread of the runs.** It relieved one of the two slow nodes before the overload, and 40 s are too short for another step. The first rule gained more here, and did harm on real servers.

With the higher marks, 48 servers ran once more, on other machines, of which several lost 28 to 42% to their hosts. There were 21 shifts. Under overload the median server was 26% and then 22% idle, where it had been 34%.
Goodput was 80,000 and 93,000 a second a server, against 82,000 and 97,000. Relief came too late, and three changes followed. **None of them has run on those servers,** and only the first on real processes.

| What happened | Now |
|---|---|
| Slow nodes gave copies and kept their leads. The giver's lowest figure was held against the taker's highest, although all nodes are busier at the same point of a minute. | Averages are compared. |
| A saturated node gave a counter copy, was measured anew, and so kept its lead for another minute. | A counter copy less does not begin the measurement again. |
| A slow node that had given a copy looked idle, and got a second lead as the overload began. It set the rate for 97 s. | Such a node gets no further lead. |

## Wrong guesses, and what the runs found

- **Nodes undid the controller's work.** A slow leader could give a lead to any node that led less, which is just the node that was relieved. On 6.0.0 that sent leads to the slowest node, and one trial had no verdict for 20 s.
  Now only a stand-in may do so, and an heir counts what its host takes and its quota as busy.
- **A new successor opened one slot for ever,** at a fifth of a core, so it looked slow and lost its own lead. Its memory's allowance follows what it needs, and that fell back to the files' estimate during each opening.
  The slot then did not fit, and was closed. 6.0.0 has the same code. With the real size kept, the threads that open slots were no longer among the busiest.
- A node that had become fast again never got its lead back, since it had given away the copy too. It now keeps one.
- Copies left before the lead did, because the lead's heirs had yet to be measured. Copies now wait for that.
- In one run the slowest node kept its work for 80 s too long. The timing fits a missed report, after which it counted as newly started. That was not proven, but a short silence no longer does so.
- Java's figure for the machine's load leaves what the host takes out of both sides of its ratio, so that is added from `/proc/stat`.

## What stands in the way

- **A copy can go only to the four or so other nodes of its zone and cell,** and a lead only to its two followers. That, and the margins that real noise needs, leave the model at 19 to 21%, where the aim is 15.
- Near the limit a whole lead is too large a piece: beside a saturated node, followers at 75% cannot take it.
- A node's fixed cost does not move. At 17,000 events a second the median server was already 43% busy.
- A step takes about a minute, and the first comes two minutes after a start. A host that takes a core for seconds still sets the rate.
- A leader needs time to send a copy, so under overload mostly leads and counter copies can move. With a day's state, no lead can.
- A cold heir of a small shard may hand the lead on after its first slow verdict, and gets it back 30 s later.
- **Producers' shares stay uneven.** [The trial](../experiments/even-shares) was not repeated: its doubt is a loss of about a tenth of the goodput, and this machine's speed varied twofold from minute to minute.
- [T1](bugs/T1.md#a-node-half-idle-at-100-nodes) stays. An odd node now takes work from the busiest of its zone and cell under load, but its share of the copies at rest is as it was.
