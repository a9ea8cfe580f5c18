# Checks of the clients and connectors before 7.0.0

A model that had not written them tested commit c1969b95, as real processes with a real Kafka 4.4 broker. The machine was busy, so no speed was measured.

## Finds

| Id | What happens |
|---|---|
| [L3020](bugs/L3020.md) | A rehearsal's connector joins the live group, and the live cluster never counts its partitions. |
| [L3024](bugs/L3024.md) | The connector commits past early records, and exits with 0. |
| [A3021](bugs/A3021.md) | Two exports in containers share a draft, and torn files appear. |
| [A3022](bugs/A3022.md) | A CSV row that was cut inside its last cell counts, and counts again. |
| [H3023](bugs/H3023.md) | An export waits two minutes for a node that froze during a download. |

## What held

- **Under faults.** Two runs on three nodes, across midnight, had about 2.1 million events from two connectors with `--ids-from-content`, a CSV pipe and two Python clients. Their 46 random faults were drawn from kills, stops, pauses and cuts of a node, kills of all nodes and of the broker, and kills and pauses of the connectors and the export to Kafka. The second run used `group.protocol=consumer`.
  Every total was exact, and the Python clients' counts matched their verdicts in every minute. The stream, `export --follow` and `export --kafka` agreed in all 93 minutes, with each row and marker once. All 3,427 bad records reached the topic of refusals. One connector ended with code 129 after a pause, probably by a hang-up from the harness.
- **Kafka.** gzip, snappy, lz4 and zstd were read, and aborted transactions ignored. A log that was cut back and grew past the old offset was read again from the cut, by a stopped and a paused connector, under both group protocols. Gaps in two partitions were named exactly under the new protocol.
- **Odd keys.** 25 keys, with line ends, NUL, quotes, formulas, emoji and 1,024 bytes, were exact in NDJSON and in Parquet as DuckDB reads it. CSV differed only by its documented apostrophes. All four formats read back through `get --catalogue`.
- **The Java client.** 16 lists, of up to 60,000 events, with up to 3,000 unneeded fields, odd names and bad values, gave the right verdicts and counts. It was under faults only inside `send`.
- **Streams.** 60 at once on one node, ten of them with a reader that paused for 15 s, each got the same 60,000 rows.
- **Pipes.** Process substitution, `/dev/stdin`, UTF-16, and gzip members with a pause between them.

## Leads

Seen once:

- An offset that `Cursor.rewind` commits has no leader epoch. After a second, deeper cut with no record read in between, 50 records were skipped in silence. By the code, offsets that an operator sets have the same weakness.
- Once the file of `--refused` is deleted, as after a rotation, a running connector writes to the deleted file and commits. Ten late records were kept nowhere.
- With `group.protocol=consumer`, a killed connector that returns with its `group.instance.id` exits with 1 until its old session ends. `kafka.md` says that it need not wait.
- A key field named `release` is not renamed, so a stream's rows have the member that marks a marker.
- Python: an unread field's name with half a surrogate pair makes its event invalid, and an integer of 5,000 digits raises `ValueError` for the whole call.

Only read in the code:

- An export's markers name no cluster or run. A rehearsal that exports to the live topic would mark the rest of the day unpublished, and the live export would go on after that.
- The parts of a long refusal share one key, so a compacted `--refused-topic` keeps only the last. Neither that topic nor an export's is checked for compaction.
- Python leaves a batch out of `in_doubt` if a proxy forwards it and then answers with a status such as 524. One event above a proxy's size limit stops all that follow it.
- `Api.copy` takes any 200 for a release, also a proxy's HTML page.
- A range of files passes over an unpublished day without a word.
- On a topic, `--where NAME!=VALUE` with a misspelt name lets everything count, and lacks the note that files get.

Not run: schema registries, TLS and SASL, several brokers, a real clock, and `get --with`.
