# Slow leaders

Every batch needs every shard, so one slow leader sets everybody's rate. 6.0.0 promised a hand-over after 30 s of slow verdicts, and often made none ([O2102](bugs/O2102.md), [O2103](bugs/O2103.md), [H3252](bugs/H3252.md)).

## The rule

A leader is slow while its verdicts take over 750 ms and it answers under 2.7 MB of batches a second, averaged over about 3 s. That *spell* ends only after 3 s without such a sign. Time in which it opens slots neither adds to a spell nor ends it.
After 5 s the node takes no further lead. After 30 s it asks its followers, and `status` names it until one has taken over. `SlowSpell` owns this.

| Question | Chosen | Passed over, and why |
|---|---|---|
| What ends a spell? | 3 s without a sign | 6.0.0's single prompt verdict or idle instant, which every slow leader has. A sum that rises while it is slow and falls while it is prompt: to forgive a stall of 20 s within 5 s, as a test demands, it would fall so fast that it forgave one producer's pauses too. That was worked out, not built. |
| What tells a slow machine from a high load? | The bytes that it answers | Its credit, as in 6.0.0. That was built first. One quick answer doubles the credit, and a slow leader needs several slow ones to halve it again. Three of six seeded cases never asked for relief. |
| How long may a hand-over take? | An election, plus the heir's last batch's time for each entry that it lacks, up to 8.4 s | A fixed long time, for which events would wait whenever an heir dies in a hand-over |
| When does the lead go back? | As before, but within five minutes of a relief only if the node has the processor time for a lead | Being at ease alone: a node that leads nothing always is. |

## Why shifts stay

[Shifting work](uneven-machines.md) by how busy the machines are is a second rule for slow nodes, and had shown no gain on one machine. The logs of the run on 258 servers decided for it.

- It was a shift that ended H3252: goodput rose from 5.2 to 18 million a second once that lead had moved.
- Relief changes no placement, so the lead goes back to the slow node again and again, and each time costs 30 s. Only a shift ends that.
- Relief never acts on a node that answers 2.7 MB a second, however much slower than its peers it is.

Against it: in the overload's first minute, the three servers that refused most had just been given a second lead. Relief can do that too.
So relief is the rule for a leader that holds verdicts up, within 30 s and whatever the cause. Shifts even out processors over minutes.

## On 258 servers

**The question, written before the run.** With this rule and [one credit at a time](bugs/H3253.md), does one slow server still hold 258 to a third of their rate, and do they recover from a kill of all while the load goes on? Do slow followers now hold the rate down instead?
Both faults showed only at that size, on machines whose hosts take uneven shares. Cells begin there, and the recount's traffic grows with their number. The load and faults are those of [the earlier run](scale-7.md#258-servers).

It ran once, at d1fbe1b6, on other machines than before, and **without `train`,** which failed on the servers within the 100 s that it was given. That slows a start. It took 140 core-hours.
Every event got a verdict, and 20,007 and 20,005 values agreed with the 6.2 and 1.3 billion that were acknowledged.

| Offered, millions a second | Goodput before | Now | Ack p99 before; now, s |
|---|---|---|---|
| 4.5, the first minute | 4.5 | 4.5 | 9.6; 9.6 |
| 8, a zone is cut off for 35 s | 4.4 | 7.4 | 41; 11 |
| 8 | 5.1 | 8.5 | 75; 27 |
| 15, two minutes | 5.3, 5.2 | 10.9, 16.5 | 104 to 131; 31 to 42 |
| 35, two minutes | 18 | 17.5, 16.6 | 130 to 135; 44 to 82 |

| A kill of all at 4.5 million | Before | Now |
|---|---|---|
| The probe's wait | 82 s, and then up to a minute | **Up to 127 s,** and in the third minute up to 82 |
| Goodput in the next three minutes | 0, 3.0, 3.0 | 0, **0.7,** 3.9 |
| The next release; releases have caught up | 242 s; 316 s | 148 s; 188 s |
| Servers that spent over 5% of their core on reading rows, in the third minute | 9 to 21 | None |

- **No server held the rate down for minutes, but this run does not prove that the rule did that.** The server that refused most was another in each minute. Only seven leads were offered for relief in the five minutes after the cold start, against 56 that were shifted. There may have been no machine as slow as the earlier one.
- After the kill `status` named a dozen slow leaders at once. Ten leads were offered. Of three leaders that kept theirs for over a minute, all asked several times a second, and the followers that were looked at had next to no idle time.
- The overload's goodput is no higher. Second leads still set it.
- A zone's cut cost the probe 9.4 s, and its return 13 s, where they had cost 25 and 18.
