# A look-up's latency, and reads at size

## The problem

A look-up of the latest minute under full ingest may take 25 ms at p99. It took 17 ms at p50, 26 at p90 and 108 at p99. Its
deadline of 10 ms, which hides whether a key was played, cannot be given up.

All figures here are single runs of `bench/run main --probe --quick --minutes 1` on a shared 32-core machine at a load
average of 5 to 290. **The full rate was never measured on a quiet machine after these changes.**

## Where the time went

Timestamps inside the asked node, with three nodes on eight cores at 375,000 events a second, while the machine was nearly quiet:

| Stage, ms | p50 | p90 | p99 | Worst |
|---|---|---|---|---|
| Jetty and the token | 0.4 | 0.5 | 1.0 | 23 |
| The linearizable read for `latest` | 1.2 | 2.2 | 12.5 | 72 |
| Asking the counters | 1.3 | 2.5 | 10.1 | 27 |
| Waiting for the deadline | 9.0 | 9.3 | 12.9 | 60 |
| All, in the node | 12.4 | 14.2 | 27.7 | 84 |
| As the probe saw it | 14.6 | 19.1 | 39.3 | |

Each node's collector paused about 50 times in that run, for 18 ms at the median and up to 118. A look-up met the pauses of
two nodes, the asked one and the controller's leader, and the probe added those of the sender whose process it shared. I had
expected the shard's lock, or ingest on a shared connection. Both lie within the counters' stage, which was not the largest.

## What changed

| Cause | Change |
|---|---|
| The leader's pauses | A majority of the controller's replicas vouch for the node's view (below). The look-up of the newest known minute runs meanwhile, and runs again if a newer one turns up. Confirming now adds 0.2 ms at the median. |
| A slow copy | A tiny look-up asks a second copy after 3 ms, not 20, so the answer can still meet the first deadline. With more than 8 look-ups in hand it waits 20 ms, so that an overload is not tripled. |
| Five shards for one key | An estimate needs four tallies. Published values never change, so each node keeps the recent ones. |
| Hand-overs between threads | A read is a state machine with no thread, and a local one goes straight to the counters' pool. |
| Shared connections | Small reads have their own. |
| Long young collections | The first 15 recopied the state from start-up, in 20 to 33 ms each. Promoting after 3 made them 3 to 10 ms. Log entries also left the heap, in another change. |
| The probe | It is a process of its own with a blocking client. This changed the measurement and not the product. |

The deadline is as it was. Nothing that was added depends on whether a key was played: the cache holds tallies only, and a
hedge follows time. `bench/run timing --seconds 10` gave a *played slower* between 0.482 and 0.524 in all eight cases over HTTP,
each within its margin of 0.5. It has one node, so it does not exercise the hedge.

### Reading `latest`

| Option | Verdict |
|---|---|
| Ask the leader, which asks a majority | Two round trips, and one node's pause delays every look-up in the cluster. It remains for cases of doubt. |
| A lease until the minute's end | No messages, but a clock that jumps would give a wrong answer. Not built. |
| Ask the witnesses | They hold every minute that was shown, but not a change of members, so an old majority could mislead. Not built. |
| **Ask each replica whether its whole log is applied and leads to my view** | Chosen. A committed change is in some log of every majority, a change of members too. A gated replica does not vouch. |

With the leader paused, 200 look-ups took 14 ms at p50 and 32 at p99. One took 1 s, probably because it met the election,
doubted, and asked the paused leader. The fault checker found no violation with paused and killed controllers, old disks and a
new node.

## Results

| Setting | In the node: p50, p90, p99 | At the probe: p50, p90, p99 |
|---|---|---|
| One node and its sender on two cores of their own, 250,000 a second: before | 11.6, 15.0, 24.4 | 14.6, 21.5, 42.4 (the old probe) |
| The same, now | 11.2, 11.9, 17.0 | 12.6, 14.4, **24.8** |
| The same, with a probe that uses `java.net.http` | 11.3, 12.2, 19.3 | 14.1, 18.4, 37.5 |
| Three nodes on eight cores, 375,000 a second, as in the first table but at a load average of 80 | 12.6, 17.8, 34.5 | 14.9, 22.8, **46.6** |
| Three nodes and their sender on two cores, 94,000 a second, about 85% busy | 13.9, 34.9, 68.7 | 19.3, 51.1, **104.8** |

So the target held, narrowly and over 701 look-ups, for one node on cores with room. **It was not shown for three nodes, and
it does not hold on saturated cores.** There each thread that wakes waits
milliseconds for a core, and a collection that shares its core takes 40 to 400 ms. No hedge helps against a pause of the asked
node itself. What is left to try: a pre-touched heap, which in one run removed the pauses of 40 to 120 ms that come when the old
generation grows, and answering a local look-up on the request's own thread, which needs a pool of noise generators. A look-up
that meets a publication also waits for the witnesses' disks.

## Reads of many shards

| Found by reading | Now |
|---|---|
| After each reply a read went through all its shards again: 800 × 500 steps. | A reply touches only its own shards. `WideReadTest` holds a top, a search and 100,000 keys to one round over 800 scripted nodes. |
| A counter refused the 33rd scan. With 48 nodes asking for one top, the rest went to other copies, which each worked out the release again. | Room for 4,096 small scans, and one thread works out a shard's release while the others wait. |
| With estimates, each page of a download and each top was followed by a look-up of all its keys. The benchmark had estimates off. | Rows bring their count at the anchor minute. The benchmark has estimates on. |
| A top waited behind downloads for a turn, and behind file copies on the connection. | A small one does neither. |
| A node's first top paid a TLS handshake with every other node. | Up to 128 nodes, the connections are kept open. Beyond that the first top still pays. |

The first version found a row's anchor later, by its ordinal in the cached release. Archiving a day renumbers its keys, so
those were other keys' counts. The test against the reference caught it, and the exact anchors are now read with the release.

`bench/run interfaces`, with estimates, on ten shared cores at a load average of 56 to 86:

| Case | Median | Target |
|---|---|---|
| 100,000 keys | 0.64 s | 1 s |
| A day's series | 24 ms | 50 ms |
| A million rows as NDJSON, CSV, Parquet | 1.38, 1.38, **2.07** s | 2 s |
| Top 10 of a million; the first, which works out 43 shards a node | 10 ms; 0.59 s | |

Most of that first top should be noise for every listed key. Only keys near the top need it, but choosing them by their exact counts
would make the time depend on those counts, so that was not built.

## What a node keeps of releases

| What is kept | From when | What it answers |
|---|---|---|
| A release's 4,096 largest rows, merged from all shards | Its third ranking | Every top, or every ranking of risers over one period, whose rows are among them |
| All its listed rows, with an index of their fields, details and words | The fourth ranking that needs more, if they fit in a twentieth of the heap: about 300,000 rows for each GiB | Every filter, search and grouping |
| Rankings of up to 256 KiB, and rows of one key | The first request | The same request from a token of the same scope |

A new release starts at the stage that the minute before it reached. Merging runs at the lowest priority, and the counters answer eight rankings meanwhile. Further ones wait for it, and so do all once a minute has had a hundred different rankings.
Downloads always go to the counters.
