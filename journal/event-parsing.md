# Reading events

## The problem

The whole cluster is meant to spend about 2.5 µs on an event, and HTTP ingest may cost at most as much again, the sender
included. One malformed line must also spoil no other, and a file as a spreadsheet saves it must give the same events as a
clean one.

## Options

CPU time and garbage for each 160-byte event, in requests of 2,000, on one thread of a busy 32-core machine
(`experiments/event-parsing`; the range is over several rounds).

| Option | ns | Bytes | Verdict |
|---|---|---|---|
| A Jackson tree for each line, and `Instant.parse` | 1,800-2,900 | 3,300 | The whole budget. |
| A Jackson pull parser for each line, values only found | 590-780 | 770 | Slower before it has checked, copied or read a time. |
| One pull parser over the whole body | not built | | An unclosed brace or quote swallows the next line. |
| **One push parser, fed a line at a time**, with all checks and the time | 510-620 | 21 | Chosen. It cannot read past what it was fed. |
| A scanner of our own | not built | | A second JSON parser to keep right, for at most 0.5 µs. |

Jackson accepts overlong UTF-8, which would give one id two spellings, so each line is checked first. After a malformed
line the parser is thrown away. A line end is fed after each good one, since the push parser keeps a half-begun token,
such as `tru` after the closing brace, for the next line.

A JSON array is cut into elements by brackets and quotes, and each goes to the same parser. The first version looked at
every byte twice and took 1,440 ns an event. Skipping strings eight bytes at a time brought it to 680.

## CSV is not read by a library

A quoted cell may hold line ends, so to a CSV parser one stray quote turns the rows after it into a cell. Recovering means
going back. `CsvRow` finds a row's cells without consuming it, and a row that turns out bad is cut to its first line. It
takes 260-430 ns an event.

A row with fewer cells than the header is refused even if the needed columns are there: a cell lost in the middle would
shift a region into the track.

## Bugs and wrong guesses

- The header's names were trimmed and values were not. `time, event_id, user, track` then counted ` t` as a key of its
  own, silently. It showed only in a test of `send` with the time first, since ` 2026-…` was refused. Now a column is
  trimmed exactly if its header cell is padded.
- The client refuses times before 1971 or after 2999 as a wrong unit, so a spelled-out `1970-01-01T00:00:00Z` came back
  `invalid`, where the interface promises `late`. Such times are now moved to the nearest that the wire format takes.
- NDJSON pasted with a comment or a code fence on top was taken for CSV, and the message spoke of a header.
- Fuzzing (100,000 seeds each for lines, rows and whole files, against Jackson's tree parser) found nothing.

## End to end

`bench/run peer --cases HTTP,HUSHCOUNT --rate 500k --minutes 1`, with TLS, once, at a load average of 60 to 130 and with a
profiler on: 71,000 events per CPU-second over HTTP and 102,000 with the Java client, a ratio of 0.70. Neither held the
rate (410,000 and 472,000 a second). The HTTP threads and the node's ingest engine had 17% of a node's samples, half of
that in the JSON parser. The ratio will fall as the ledgers get faster.

## A scanner after all

Once the ledgers were faster, HTTP added about 2.5 µs to an event, and could add 2. `FlatObjects` now reads the usual record, a
flat object with no escapes, eight bytes at a time. It refuses nothing: at anything else it gives up, and Jackson reads the
record from its start. A fuzz test holds both to the same result.

`bench/run peer --cases HUSHCOUNT,HTTP --rate 400k --minutes 1`, once, on ten cores of a shared machine: 135,600 events per
CPU-second over HTTP and 156,700 with the Java client. That is 1.0 µs more, of which 0.4 are in the sender. In a profile the HTTP
threads took about 0.6 µs an event, 0.23 of it in the scanner.

## The sender's share

At 1.5 million events a second the ratio to the Java client came out at 0.75 or 0.45, by which case ran first. A profile put much of
the cost in the benchmark's sender: `java.net.http` copies a body twice into fresh buffers, and fresh pages are dear on a new virtual
machine. With the JDK's blocking client, reused bodies and no string for each verdict, the sender took 0.30 cores against 0.80 at
400,000 a second, in one run each. The server did not change.

On an idle machine that was already warm, in the order Java client, HTTP, HTTP, Java client, the two ratios were 0.65 and 0.59. HTTP
adds 1.8 to 2.1 µs to an event, of which 0.3 are in the sender.

## Nested records

Topics mostly hold nested records, often with times as numbers. The first went to Jackson after the scanner had given up, and the second through a regular expression and a `BigDecimal`. The scanner, now `PlainObjects`, follows objects and arrays, and
whole numbers have a short cut. [The connectors' entry](connectors.md#a-faster-connector) has the figures.

HTTP ingest was left as it is. On a quiet machine it made 0.67 to 0.72 of the Java client's events per CPU-second, in three runs. In a profile on a busy one, the HTTP threads had 16% of a node's time, and nothing stood out in them:
parsing 30%, reading the socket with TLS 16%, filling the buffer 11% and writing the answer 10%.
