# Fault runs at light load

Runs of [the checker](fault-checker.md) at a few thousand events a second. [faults-under-load.md](faults-under-load.md) has the later ones.

## On one machine

Two runs at commit b890a1c had **no violation** in 50 faults. They ran side by side on ten cores each of one virtual machine, without
noise, with the default caps and estimates, two rollups and 1,000 new events a second. Both ended by rolling back every disk, and the
release was withheld.

| | `--seed 921 --faults …` | `--seed 941 --nodes 5 --duration 7m` |
|---|---|---|
| Faults | 24 kills and pauses of one node of three, a third at a minute's end and a third of the controller's leader | 26 at random, of every kind |
| Acknowledged events, and values checked | 225,000 and 88,000 | 409,000 and 1.5 million |
| Worst release lag | 1.6 s | 22 s, as many faults stop a majority |
| After one node's kill or pause: the longest wait for acknowledgements (target 3 s) | 2.0 s | 2.1 s |
| The release's lag then (target 5 s) | 1.6 s | 1.6 s |
| Reads then that no retry mended | 0 | 0 |

The wait is that of the Java client's slowest batch. [The journal](fault-checker.md#earlier-runs) has the earlier runs.

### While 4.0.0 was built

A model that had written none of the code ran these on eight cores of a machine whose load was three to seven times its cores, so it judged answers and not waits. **None broke a promise.** All used the ledger in which every deciding copy judges.
Those named by their caps used a recorder of their own, with about 1,500 new events a second over HTTP and three Java clients, and every kind of read. It kills, stops, pauses and cuts off one, two or all nodes, and empties or puts back one disk.
Meanwhile it adds two or three nodes, which splits each ledger shard in four, and drains one. It also checked that `unconfirmed` never changes, and that `delayed` is the same for the same `delayed_as_of`. No read met a rate limit.

| Commit | Run | Seed | Faults | Events | Clock |
|---|---|---|---|---|---|
| 5251681a | 3,000 points, heavy listeners, two rollups | 101 | 8 | 282,000 | Across midnight |
| 5251681a | Self-set caps, two rollups, real noise | 102 | 8 | 305,000 | Past midnight plus the lateness |
| 5251681a | `bench/run faults`, `large.toml`, four nodes | 103 | 9, and the rollback | 184,000 acknowledged | Past midnight plus the lateness |
| 5251681a | Self-set caps for 3,000 events a listener, two rollups | 104 | 11 | 378,000 | Across midnight |
| 5251681a | 600 points and then 2,000 spaced, two rollups | 105 | 10 | 385,000 | Past midnight plus a lateness of 12 hours; it fell short of the second midnight |
| 5251681a | Known keys preferred, a catalogue, real noise | 106 | 11 | 331,000 | Past midnight plus the lateness |
| 5251681a | Saturation: 250,000 events a second with one hot key, all sent twice | | Two nodes of four paused every 7 s | 15.0 million | One minute |
| 5251681a | 3,000 points, three nodes growing to five, all sent twice | | 4 kills | 10.4 million | 40 minutes |
| ea71deaa | 1,200 points, two rollups, real noise | 107 | 13 | 333,000 | The real one |
| ea71deaa | `bench/run faults --mode noisy` | 109 | 6, and the rollback | 150,000 acknowledged | Across midnight |
| ea71deaa | 3,000 points, heavy listeners, two rollups | 110 | 11 | 351,000 | Past midnight plus the lateness |
| 9cdfa33c | Self-set caps, two rollups | 108 | 11 | 292,000 | Across midnight |
| 9cdfa33c | Self-set caps, two rollups, real noise | 111 | 7 | 211,000 | Across midnight |

The last five have stored format 4. The two largest runs compare each event's two verdicts and the eight largest counts, not every value. Acknowledgements stalled for up to 32 s.

### Before the release of 4.0.0

A model that had written none of the code ran these, with [its own recorders](promises.md#the-independent-runs). Up to seed 212 the machine's load was
as much as twelve times its cores, so waits were not judged. Runs have three nodes, squared caps and no noise, unless they say otherwise.
A cluster that *grows* gets two more nodes, and drains one.

| Commit | Run | Seed | Faults | Events | Clock |
|---|---|---|---|---|---|
| 496ae996 | Large state: 8,000 points, growing | 201 | 7 | 15.6 million | Across midnight |
| 496ae996 | Every try and read: self-set caps, four nodes, growing | 202 | 9 | 226,000 | Past midnight plus the lateness |
| 496ae996 | Large state: 900 points, nodes of 800 MiB whose leads did not fit | 203 | 11 | 12.5 million | 27 minutes |
| 66cc6306 | Large state: 12,000 points, a large machine's limits | 205 | 11 | 19.6 million | Past midnight plus the lateness |
| 66cc6306 | Large state: 900 points, 3.0.0's client, and an upgrade from 3.0.0 under load | 206 | 7 | 12.0 million | Past midnight plus the lateness |
| 66cc6306 | Every try and read: self-set caps, a catalogue, real noise, four nodes, growing | 207 | 10 | 284,000 | Past midnight plus the lateness |
| 66cc6306 | Large state: 1.5 million light listeners, exact charges, nodes of 1 GiB, growing | 208 | 11 | 19.2 million | 34 minutes |
| 66cc6306 | `bench/run faults`, `large.toml`, four nodes | 209 | 7, and the rollback | 243,000 acknowledged | Past midnight plus the lateness |
| 66cc6306 | Saturation: 400,000 events a second offered under self-set caps, 88% of them capped | 210 | 9 | 26.0 million | 28 minutes |
| 16ec4aac | Large state: a large machine's limits, every disk frozen for a quarter of a second at a time | 211 | 6 | 13.4 million | Across midnight |
| 16ec4aac | The same, with long keys | 212 | 5 | 11.3 million | Across midnight |

**One bug turned up,** in a node's log and not in any answer. In run 212 a node was killed as a counter wrote its first checkpoint of the day. After the restart
it set that torn file aside and wrote a new one from the journal, but went on reading the old file's mapping. That load failed with a memory fault.
A unit test gave the same error, and showed that the next load heals it, also on a lone node.

**Two alarms were the recorder's own mistakes.**

- Runs 201 and 203 reported too many events capped although they had room. A run without faults did the same, and the cause was that `late` events were taken
  for capped ones. So those two runs say nothing on that promise. Once that was mended, short fingerprints refused at most 0.006% of events.
- In run 212, 53 refused events came back as `duplicate`. Their resend crossed midnight just after a power cut, and the verdict named the new day's first minute. That is
  what the client's own retry gives. The rule now holds only within the day of the first send, and all counts agreed with those verdicts.

**Short memory cost much time.** In run 203 all three nodes said that their leads did not fit. While another fault was under way, verdicts all but stopped, and
the oldest batch waited 208 s. All were answered within 50 s of the faults' end.

Run 212 also met Ratis's [harmless error on stepping down](library-assumptions.md). Runs 211 and 212 were meant to crash a node that holds rows unsaved, but none was seen to hold any.

## On separate machines

[Results](../journal/earlier-results.md#faults-on-separate-machines) has the newest runs.

### 2.0.0, before storing copies and cells

Two runs of [the checker](../docs/internals/fault-tests.md#against-a-running-cluster) at commit 71e0f94, each on six one-core, 4 GiB AMD EPYC virtual machines. They had a test
clock, no noise, TLS, a rollup and Kafka, and 800 new events a second for 14 minutes. **42 faults broke no promise, but the targets for waits were missed.**

| | Self-set caps, paced | `large.toml`, across midnight |
|---|---|---|
| Nodes, and ledger shards | 6 and 12 | 3 and 6, grown to 6 and 12 |
| Faults: kills, pauses, power loss on one node and twice on all, partitions (one-way too), emptied disks, a start with too little memory | 22 | 20 |
| Acknowledged events, and values checked against them | 494,000 and 45,000 | 471,000 and 43,000 |
| Events that had room and were capped | 11,467, by pacing | None that the checker could be sure of |
| Acknowledgements stalled after power loss on all | **52 and 41 s** | **87 and 54 s** |
| The longest wait after a fault on one node (target 3 s) | **6.1 s** | **9.5 s**; and a stall of **25 s** after a power loss, 32 s after another node's restart |
| Worst release lag (target 5 s); a test clock stands still in most outages | 2.2 s | **84 s**, after power loss on all, and then **5.3 s** |
| Requests held over 10 s without `retry` | **1** | **24**, for up to 12 s |
| Reads that failed on every node tried | 419 of 18,300 | 1,183 of 17,413 |

### Builds up to 1.0.0

Two runs at commit 6db6255 had nine one-core machines, the real clock, real noise, TLS, two rollups and Kafka. The checker sent 500 new
events a second, and `generate` 3,000 more. **42 faults broke no promise, but the targets for waits were missed.** Under noise, a count
is checked only to 8 standard deviations; resends are the sharp test of P2.

| | 5 nodes grow to 9 | 3 nodes grow to 9 |
|---|---|---|
| Load | 24 minutes | 5.5 minutes |
| Faults | 36: kills, pauses, power loss on one node and on all, partitions (one-way too), lossy links, disks that were slow, full, emptied, old or damaged, six wrong clocks, a destroyed machine | 6, with a pause during the moves, a power loss at the first split and a kill at the second |
| Ledger shards | 10 to 20, split with no fault | 6 to 12 to 24 |
| The checker's acknowledged events, and values | 573,000 and 26,000 | 137,000 and 7,000 |
| Worst release lag (target 5 s) | 1.6 s, but 20 s with three nodes of five paused, and 35 s after power loss on all | 1.9 s |
| Worst wait after one node's kill or pause (target 3 s) | **9.9 s** for a pause, 27 s after another node's restart. Next came 3.2 s and 2.0 s. | **3.4 s**, for the kill at a split |
| After one node was cut off, or its link or disk was slow | **Up to 6.1 s** | **3.3 s** |
| Requests held over 10 s without `retry`, all by a node in its first 12 s | **4**, for up to 10.5 s | **3**, for up to 12.0 s |
| Reads that failed on every node tried | 187 of 33,080, mostly while a majority was down | 0 of 8,211 |

- A restart often costs a second wait of 1 to 3 s, some 15 to 30 s later.
- One clock that was off by 8 s or a day, either way, delayed no release. `status` does not report it.
- Just after the controller changes its leader, `status` can show running nodes as silent, and no reason for a late release.

A third run, at commit b890a1c, had the same load for 12 minutes while 3 nodes grew to 9 and 6 ledger shards split to 24: **20 faults
broke no promise**, over 285,000 acknowledged events and 13,000 values. Two nodes that were cut off for 20 s answered 503, never 401, to a
token created meanwhile. **The 3 s target for waits was missed five times**: 8.2 s with a node cut off during the moves, 5.8 s around another
cut, 4.6 s with a slow disk, 3.3 s around a kill and 3.2 s after an emptied node's restart. Releases were at most 2.1 s late, but 40 s after
power loss on all, which also caused most of the 118 reads in 16,558 that failed on every node tried.

[The journal](fault-checker.md#the-check-before-the-release) lists each claim and how it was checked.

An earlier run checked counts exactly.
Seven [one-core machines](runs-of-1.0.0.md) (8e1b903) took 500 new events a second for 55 minutes, across a
midnight, without noise, with two rollups and Kafka. **207 faults broke no promise**, over 882,000 acknowledged events and
194,000 values checked against them.

| Faults | |
|---|---|
| 203 drawn at random, with mean gaps of 5 to 16 s | Power loss that drops unsynced writes, on one node and seven times on all; kills; pauses; partitions, one-way too; slow, lossy and dead links; slow and full disks; clocks a day off, which a test clock mostly ignores |
| 4 chosen | Three machines destroyed, one of them replaced by an empty one, and a power loss between. Lost copies were rebuilt unasked. |

Service suffered. The faults came faster than such a machine restarts, so for minutes on end most nodes were down or starting.
The worst release was 174 s late, and 3,028 of 64,904 reads failed on every node tried.

## Across a faulty network

`bench/network-faults` puts five nodes in network namespaces on one machine, cuts links both ways or one way, slows them, drops
packets and kills nodes, with the checker outside. Two runs of 450 s (afb64b3) had 100 faults and no violation. The worst release
was 11 s late, and one read failed on every node tried.
Acknowledgements waited up to 12 s, which is when the checker's client gives up. Every wait of over 6 s came from a cut while a
killed node was starting, or within 10 s of its start, so that two nodes were probably out at once.

## Growth

One run took 3 [one-core machines](runs-of-1.0.0.md) to 100 with one `admin add-node`, and started the 97
together (d4194cd). It had the real clock, real noise, two rollups, the checker at 1,000 events a second and a producer at 40,000.

| | |
|---|---|
| Settled | After about 8 minutes, with all 100 nodes up and 192 ledger shards |
| Promises | No violation, over the checker's 601,000 acknowledged events. The producer's 28.8 million passed their check too. |
| Release lag (target 5 s) | At most 0.6 s |
| Acknowledgements | The checker's p99 was 1.0 s, and its worst 4.0 s. |
| Reads | While the 97 connected, one of the three old nodes took **39 s** to serve a top. In all, 37 of 16,889 reads failed on every node tried. |
