# Replay and Kafka

## Replay sorts first

Moving the test clock along with the file would need no disk. But one event from the future would then make all the rest
late, and a table exported by user would be nearly all refused. So `replay` sorts by minute through a spool with no name,
in 32 MB of memory, and the counts no longer depend on the order of the minutes in the file.

The clock stops only every 30 minutes, since an early event counts in its own minute. A ledger holds 16 MiB of rows for
future minutes and then answers `retry`, which with a clock that waits for verdicts would be a deadlock. So the clock also
stops when a bound on those rows reaches 8 MiB.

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
- A refusal that is too large for its topic would fail for ever at one offset, so its text is left out.

## `export --kafka` keeps its place in the topic

| Where the last release is remembered | Why not |
|---|---|
| A local file | It cannot be written together with the records, and does not move with the connector. |
| A consumer group's offset, in the transaction | It would not be an offset, and it outlives the topic. |
| The topic's own last marker (chosen) | It needs the right to read the topic. |

A release is one transaction, which also fences a second exporter. Markers go to every partition, since Kafka orders
nothing across them. Kafka's consumers read uncommitted records by default, so the markers are sent only after every row is
stored.
