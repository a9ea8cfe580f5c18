# What the interfaces assumed of their libraries

A model that had not written `http`, `ingest`, `read` or the Kafka connectors read them beside the libraries' source, looking
at limits, time-outs, retries, back-pressure, commits, and answers that break but look whole. The sources were Kafka's
client 4.4.0, JDK 25, and Jetty 12.1.13, since those of 12.1.15 could not be had. The tests run against 12.1.15. Those
for the token, `Expect`, gzip and `--until-end` were seen to fail with their fix taken out.

## Mismatches

| Library | Assumed | True | Now | Test |
|---|---|---|---|---|
| Jetty | A header reaches the handler as it was sent. | Each connection caches `Authorization` and matches it in any case. After one right token, the same token in another case was accepted. | The cache is off. | `IngestTest.aTokenInAnotherCase…` |
| Jetty | An idle connection costs little. | That cache is a trie of 1,024 rows, by our arithmetic 100 KB. At the limit of 4,096 connections that is 400 MB of a 1 GiB heap, and a node exits when its heap runs out. | The same. | None of its own |
| Jetty | A failed read means a bad request. | An idle time-out is an `IOException` too, and at the connection limit it comes after 1 s. Producers got 400, which nobody retries. | 408 | `anUploadThatStalls…` |
| Jetty | A request with `Expect` has sent no body. | The first read sends `100 Continue`. A later refusal then closed on a client that was still sending, which hid the refusal. | The rest is read first. | `aRefusalAfterContinue…` |
| Jetty | Only downloads are long enough to be cut. | Any answer over 64 KiB ends by closing under HTTP/1.0, such as a top or a series as CSV. | 505 for such CSV and NDJSON. JSON and Parquet show their own end. | `DownloadTest.aDownloadThatBreaks…` |
| Jetty | 64 threads beyond the lanes are enough. | Selectors and reserved threads grow with the cores. | 1,024 threads | None |
| JDK | `GZIPInputStream` fails on damage. | After a whole member it takes any error for the end, a time-out included. A body of joined members that was cut or damaged at a joint got 200, with its later events missing. | `GzipInput` accounts for every byte. | `gzipMembersAreAllRead…` |
| JDK | `HttpRequest.timeout` covers the answer. | It ends at the headers. A node that paused in a download hung `export --follow` for good, with its Kafka transaction open. | `StallGuard` fails a read after 2 minutes. | `StallGuardTest` |
| Kafka | An assignment is the member's final share. | Under `group.protocol=consumer` or a cooperative assignor, a member may first get nothing. `--until-end` then succeeded without reading. | It waits for the whole group's offsets. | `KafkaIT.untilEndWaits…` |
| Kafka | No record is skipped. | If retention passes the group's offset, the client jumps ahead and says so at a log level that was off. | That line is shown. | The same |
| Kafka | A producer waits out an outage. | It gives up after 1 to 2 minutes, so `--refused-topic` ended a connector that is documented to wait. | It waits. | None: it would take minutes |

One limit of our own contradicted another: a backup file may have 64 GiB, and had two minutes to arrive. An upload now gets
a second more for each MiB. The command line still waits only two minutes for the answer to one.

## What held

- `callback.failed` on a committed response closes the connection without the last chunk, and an explicit
  `Transfer-Encoding: chunked` holds under `Connection: close`.
- An idle time-out fails a pending read or write before it asks the listener, so returning false there protects only a
  request that waits for the cluster. A body that ends early is a failure, never an end of file.
- `ConsumerRecords.nextOffsets` advances over control records and aborted transactions, also in a poll with no records.
- A failed `send` poisons its transaction, so a release with a lost row cannot commit. After a commit times out nothing but
  a retry or a close is allowed, and the exporter exits.
- A consumer that is blocked on the cluster for more than `max.poll.interval.ms` loses its partitions and its commit. That
  costs only duplicates.

## Ratis's "available = -4 < 0"

Ratis 3.3.0 logged this once, as a leader stepped down under load. By its source it is harmless. Stepping down closes the
semaphore of `PendingRequests` by taking its whole limit away, and an entry that is applied at that moment then fails an
assertion as it gives back its permit.

| What is skipped | Why nothing depends on it |
|---|---|
| Ratis's reply to that one proposal | `Proposals` has already answered it from the state machine. |
| One notice to Ratis's read index | `ReadBarriers` does not use that. |
| The permit | The next term has a new semaphore. |

The entry is applied once, and `StateMachineUpdater` logs the exception and goes on to the next.

## Left open

- Jetty has no time limit for a request's headers as a whole, so 4,096 connections that trickle bytes keep others out. A
  public port belongs behind a proxy.
- A disk error in a backup is reported as 400, with its cause in the detail.

## Found on the way

- `/v1/privacy/budget` added up retained days only, so deleting a day seemed to give its budget back. The controller now keeps
  the public parameters of expired days, as one entry for each run of equal days.
- Risers were cut at midnight. An exact ranking across days would have to name keys that one of the days does not list. So
  each day names its own risers, and a look-up ranks those by their whole change.
