# Replay and Kafka

## Replay sorts first

Moving the test clock along with the file would need no disk. But one event from the future would then make all the rest
late, and a table exported by user would be nearly all refused. So `replay` sorts by minute through a spool with no name,
in 32 MB of memory, and the counts no longer depend on the order of the minutes in the file.

The clock first stopped only every 30 minutes, or when the rows for future minutes neared what a ledger holds. That was
a leak: the clock forgets ids, and everyone's events decided where it stopped, so one event turned 5,000 other listeners' plays into
duplicates.

| Clock | A day with 50 events in each minute, shared machine | |
|---|---|---|
| Stops where the data need it | 16 s | One listener changes others' verdicts. |
| A fixed grid of 30 minutes | Not built | A ledger holds 16 MiB of future rows, so a busy half hour would wait for ever. |
| As before, with the day in each id and a lateness of 24 h | Not built | Holds only while nothing else reads the clock, and makes large caps keep ids all day. |
| At each event's own minute (chosen) | 60 s | Two round trips for each minute that has events. A minute of over 8 MiB stopped the clock before, too. |

A week without events used to be refused, which let one stray event decide whether there was output. And once caps are
learned from earlier days, a stray event before the first real day would change that day's caps. `DayChoice` defines the result over the
whole calendar, from listings alone. Running several small days on one cluster, and again from the first that lists a key,
would save starting nodes, but draws that day's noise twice.

The node could watch for its parent's death itself, but it would delete files that its own threads are writing, and it dies
with the parent when a scheduler kills the group. So a small process in a session of its own does that.

It publishes whole days, as a range from the first event to the last would give away one listener's time without noise.
Its cluster is a test cluster, which would accept any epsilon, so `replay` enforces the limit itself.

A million events over two days, with 2,880 files, took 28 s on a shared machine, and 22 s with `--every 1d`. So the files
are not the main cost. The rest has not been profiled.

## `send --kafka` needs no transaction

The ledger already drops duplicates, so at-least-once delivery is enough, and offsets are committed behind the chain of
verdicts. While the cluster is down the consumer simply blocks. It may be thrown out of its group, which costs duplicates
and nothing else, and saves pausing and resuming partitions.

- A wrong `--field` makes every record invalid, and invalid is a verdict: the first version would have committed its way
  through the whole topic. Now nothing is committed until one record is an event, unless refusals are kept.
- Two connectors in one group shared 400,000 records, were stopped by SIGTERM, and left nothing to read again.
- Ids from offsets include the record's timestamp. A topic that is made again reuses offsets, and new plays would pass
  for duplicates.
- A refusal that is too large for its topic would fail for ever at one offset, so it goes in parts.

## `export --kafka` keeps its place in the topic

| Where the last release is remembered | Why not |
|---|---|
| A local file | It cannot be written together with the records, and does not move with the connector. |
| A consumer group's offset, in the transaction | It would not be an offset, and it outlives the topic. |
| The topic's own last marker (chosen) | It needs the right to read the topic. |

A release is one transaction, which also fences a second exporter. Markers go to every partition, since Kafka orders
nothing across them. Kafka's consumers read uncommitted records by default, so the markers are sent only after every row is
stored.

A topic whose markers have expired looks new but for its first offset, which is no longer 0. `--from` cannot say where to go on, since it
stays in a supervisor's command line and would repeat everything. Hence an option that is refused whenever it is not needed.

## Avro and Protobuf

Each record becomes JSON, and then takes the way of any other, so mapping, conditions and messages are written once.

| Option | Result |
|---|---|
| Confluent's deserializers | They are not in Maven Central. |
| Asking the registry for Protobuf descriptors (`format=serialized`) | Built first. Apicurio answered 500 for a schema with a package and a reference. |
| **Parsing the `.proto` text with Wire's parser, and making descriptors from it** | It needs only what every registry serves, and costs Kotlin's runtime in the archive. |
| Avro's own JSON encoder | It wraps each union's value in a type's name, which would end up in `--field`. |

A schema that the registry lacks stops the command unless refusals are kept: with the wrong registry every record would be invalid, and committed.

On a six-core virtual machine that also ran the broker, the registry and one node, 6 million nested records from one partition went through at 278,000 a second as JSON,
237,000 as Avro and 242,000 as Protobuf, start-up included. The consumer's thread was full, so parsing moved to all cores. That gave
[35, 27 and 17% more](earlier-results.md#from-kafka). Polling still waits for the parsing, and one partition is decompressed on one thread.

## A faster connector

All figures are single runs of `bench/run connector --launchers OLD,NEW` on a machine at a load of 60 to 300. So rates say little, and the table has the connector's processor time for a record, with its start and its compiler.

| Change | Records | Before, µs | After, µs |
|---|---|---|---|
| JSON: the scanner reads nested records, and whole numbers as times | 3 million | 7.7 | 7.3 |
| Avro: that scanner, buffers for each thread, no unread inner names, and a quicker text for times | 3 million | 10.4 | 9.1 |
| Protobuf: that scanner, and `PlainMessages` in place of pruning, parsing, filling in defaults and printing | 3 million | 21.2 | 10.2 |
| A backlog of plain JSON is read on one core | 6 million | 4.4, 4.4 | 3.6 |
| The same for Avro (not kept: 160,000 a second against 225,000) | 6 million | 7.6, 8.8 | 7.0 |

I had expected most from the scanner, and its gain is within these runs' noise. In a profile, much of the time went to fetching records and rows that another core had written. JSON made 316,000 a second on one core, and 191,000 and 298,000 on all.
`PlainMessages` follows the scanner's rule: it refuses nothing, and a fuzz test holds it to the library's result. Polling still waits for the parsing.

**The benchmark's Kafka case failed at full rate.** Its brokers keep a quarter of a minute. With an eighth of that and a cluster slower than the producer, they deleted unread records, and the connectors rightly stopped. The producer now waits for the connectors, and that run passes.
