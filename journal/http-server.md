# The HTTP server

## The problem

A node may have one core and a heap of 1 GiB, and it exits when that heap runs out. On it, a slow or greedy reader must
not delay ingest or a release, a broken download must not look whole, and the time of a look-up must not tell whether a
key was played. The figures below are single runs on a 32-core machine at a load average of 25 to 130.

## Threads

| Option | Verdict |
|---|---|
| Asynchronous handlers | No thread waits, but parsing and the three writers would each become a state machine. |
| Virtual threads | They are not time-sliced. On one core, a download that is being encoded would hold the only carrier. |
| **A platform thread for each request, in lanes** | Chosen. The system's scheduler shares the core, and the lanes' limits add up to less than the pool. |

Bulk reads also take turns, one for every two cores, and give the turn up while they wait for their socket. Refusals are
written without a thread.

| Case | Acknowledgement of 100 events, p50 / p99 | Clock moved until release |
|---|---|---|
| One node on one core, alone | 14 / 121 ms | 0.08-0.21 s |
| The same, with 16 readers downloading 100,000 rows | 39 / 236 ms | 0.14-0.37 s |
| Three nodes, alone | 36 / 132 ms | |
| The same, with 200 downloads that never read | 32 / 233 ms | |

Analysts share one lane, so one of them can make others get 429 until its stalled connections time out.

## Memory

Each request reserves heap from its lane before it reads a body or fetches a page. The first version charged a look-up 8
bytes for each byte of its body. But 250,000 tiny keys are 2 MB of JSON and, by estimate, 90 MB of objects, so keys are now
charged by number once they have been counted. That makes a request ask for more while it holds some, which can deadlock.
Refusing every such request would fail two catalogues sent at once. Instead one request at a time may overdraw the lane,
and never waits.

An ingest body is parsed to its end before any event is sent on. Sending as it is parsed would answer a little sooner, but
then a 413 or a broken array would have counted some events and reported none.

## A broken download

Trailers and a final marker row were the alternatives. Few clients show trailers, and a marker is a row that is not a row.
A chunked answer that is cut before its last chunk fails in every client with no help from the user. It has two holes:
HTTP/1.0, which is refused, and `Connection: close`, which Python's `urllib` always sends and which lets a server end
the body by closing. Chunking is forced for it, and a test reads the raw bytes.

## The look-up deadline

Doing equal work for played and unplayed keys cannot be checked once caches are involved. So a look-up answers at a
deadline that depends on its size alone, or at a multiple of it. What is left is whether a deadline is missed.

The first guess was 8 ms, so that two misses would still come in under 25 ms. But the median look-up of the latest minute
then took 17 ms, and a deadline that is often missed hides little. With 10 ms, 2,000 look-ups of a fixed minute, in random order:

| Keys | p10 | p50 | p90 | p99 | Over 20 ms |
|---|---|---|---|---|---|
| Played | 11.99 ms | 12.53 | 14.77 | 20.41 | 1.2% |
| Unplayed | 11.99 ms | 12.54 | 14.67 | 21.93 | 1.1% |

That was with warm caches and no ingest. An analyst who loads the cluster until look-ups straddle the deadline gets a
noisy bit from each; how much it says has not been measured.

## Parquet

parquet-floor's writer needs a file and keeps Parquet's row groups of 128 MB. Its Hadoop stubs are what we use, with
Parquet's own writer over the response and row groups of 4 MB. There is no compression, which saves unpacking a native
library. Three nodes gave the same bytes.

## The interfaces, timed

`bench/run interfaces`, medians, at a load average of about 28 and with the 8 ms deadline:

| Case | Time | Target |
|---|---|---|
| Look-up of 100,000 keys; 200,000 in groups | 0.59 s; 0.98 s | 1 s for 100,000 |
| A day's series | 19 ms | 50 ms |
| 1,000,000 rows as NDJSON, CSV, Parquet | 0.88, 0.82, 1.33 s | 2 s |
| Top 10 and risers among 1,000,000 | 12-18 ms, and up to 0.5 s the first time | |
| 10,000 events as NDJSON, an array, CSV | 35, 45, 25 ms | |
| `send` of 1 event; of 1,000,000 | 2.0 s; 3.2 s | |

The worst is the start of a command: `get` takes 1.8 s for a 17 ms request.
