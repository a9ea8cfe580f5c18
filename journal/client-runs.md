# Encoding events once, in runs

## The problem

The client took about 350 ns an event, and the aim was 150. Each event was written into its buffer, read again on the engine's
thread and written into a batch, which was copied into a request: about 190 bytes allocated for 48 sent. And a buffer kept all
its memory until its last verdict, so one stuck shard filled a producer in seconds and stopped the healthy ones.

## The roofline

For a UUID user and id and a 24-byte key, on a core with 512-bit vectors. These are estimates.

| Work | ns an event |
|---|---|
| Reading 96 bytes, and writing 48 twice | 6 |
| 19 rounds of SipHash, eight lanes at a time | 4 |
| Sorting by shard; a verdict back to its place | 4 |
| CRC32C and AES-GCM over 48 bytes | 7 |
| The kernel's copy and TCP, on loopback | 15 |
| All | 36 |

The JDK's TLS and socket are further from that than our code: a bulk call costs 1.3 ns a byte here, or 61 ns an event. The
benchmark's own reading and sleeping add about 30.

## The design

A buffer collects up to 4,096 events in a block that is used again. Their users and ids go straight into columns of SipHash's words,
256 at a time. A full block is sorted by shard and encoded into one *run* for each, which has the bytes of a batch. The engine never
looks at an event: a batch is some runs with their first times rewritten, and TLS reads them where they lie. A run is taken apart only
for a split, a change of fields, a small window or a `retry` among its verdicts. It is garbage once it is judged.

## What each change gave

The machine was shared, at a load average of 35 to 85 on 32 cores, and equal runs differed by 15%. So small gains are read from a
thread's share in a profile of `bench/run client` (one run each), or from a loop that only fills buffers (the best of 25 or more rounds, in three
processes or more).

| Change | Measured on | ns an event before | After |
|---|---|---|---|
| Runs, made on the caller's thread; batches joined without a copy; verdicts with one minute for all | The engine's thread | 174 | 107 |
| The same, which moves work there | The caller's thread | 177 | 213 |
| Hashing in vector lanes (before: the same code with the JIT's vectors off) | The loop | 126 | 88 |
| Checking ids for ASCII while they are staged | The loop | 88 | 80 |
| Blocks of 4,096 events instead of 1,024, hashed 256 at a time | The engine's thread | 107 | 92 |
| Checking short values while they are copied | The loop | 80 | 70 |
| One reservation for a whole event; a UUID's four words spelled out; columns that need no clearing | The loop | 75 | 66 |
| One thread for all the callbacks of a step | The callbacks' threads | 26 | 5 to 9 |
| Waking every 20 ms instead of 5 under a heavy stream, which adds 25 ms to the median verdict | The whole process, side by side | 300, 316 | 251, 270 |

All together, side by side with the release, `bench/run client --seconds 20`:

| Stand-in nodes | Release 1.0.0 | Now | Ratio |
|---|---|---|---|
| 3, with 9 shards | 338, 355, 433 | 262, 232, 296 | 0.77, 0.65, 0.68 |
| 16, with 48 shards, before the last change | 417 | 346 | 0.83 |

**The aim, a ratio of 0.43, is missed.** Of the 290 that remained before the last change, about 145 were on the caller's thread, 125 on the engine's and the
network's, and 20 in the compiler.

## Wrong guesses

- Hashing was thought to be the caller's main cost. It was about 50 ns, and is 17. The rest is a few hundred instructions of bounds
  checks and short loops around four small texts, which a prototype on raw memory does not have.
- The first version with runs was slower than the release, 608 against 536. Its requests were fresh arrays, and a heap that had not yet
  been round once paid 170 ns an event for new pages.
- Runs of 113 events seemed long enough. Each costs several dependent cache misses at 250 ns, on a thread that wakes with cold caches.
  That is also why the gain shrinks with the number of shards.

## Not done

The batch still has 48 bytes an event: 20 of hashes that the ledgers' stored state depends on, 2 of time and 26 of key. Keeping it means
that released clients and logs need no second reader. The client's rest between large batches and the leader's pace are still two rules.

## A stuck shard

With finite memory and no disk, a producer must either stop in the end or hand the stuck events back. By default it stops, but later, since
only those events stay in memory. HTTP hands them back, as its callers expect `retry` anyway. Spilling to the producer's disk was
rejected: it would leave listeners' events where nobody erases them.

On nine local nodes with two paused, so that 6 of 18 shards were stuck, one run each:

| | Release 1.0.0 | Now |
|---|---|---|
| Five HTTP requests in a row, s | 8.1, 8.0, 8.0, 8.0, 8.0 | 4.2, 0.14, 0.12, 0.10, 0.13 |
| Counted while `send` had 2 million events, of which 1.33 million were for healthy shards | 0.33 million | All 1.33 million |
| Counted after the nodes resumed | All, once | All, once |

That took away a brake. A slow shard used to have only its share of a producer's memory waiting for it, and could now have all of it, in
batches of 3 MiB. Twelve one-core servers that were offered 2.7 million events a second acknowledged 0.92 million, where the release
made 1.80, with four times the duplicates (one run each; the compiler lists had gone too). The likely cause is batches that outlast the leader's 3 s
and are then judged twice. So the window now follows the time that answers take.

## The parser behind HTTP

A profile of the HTTP threads put 268 of 1,726 ns in reading a record's members. Records mostly repeat their member names in order, so each
place now compares two words with the last record's. Parsing alone fell from 274, 335 and 307 ns an event to 237, 185 and 200.

**The whole path over HTTP shows no gain yet.** Side by side, once, with `bench/run peer --cases HTTP --rate 250k --minutes 3` at a load
average of 60, the release made 124,000 events per CPU-second, and this code 117,400, with the new ledger tables and without the compiler lists.
At that rate the compiler and the work for each message outweigh the work for each event.
