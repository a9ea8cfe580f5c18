# Reading Parquet

**Problem.** Warehouses export Parquet, and every command refused it.

| Option | Verdict |
|---|---|
| DuckDB's JDBC driver | Not tried in the product: its native libraries would be the archive's largest part. The tests use it as an independent writer. |
| parquet-java, filling `ParsedEvent` directly | Not built. It would be faster, but nesting, nulls, conditions, refused records and rereading by other fields would each need a second implementation. |
| **parquet-java, writing each row as a line of JSON** | Chosen. The library was already there for `export`, so the archive gains no jar. Its codecs need Hadoop, so aircompressor, which it brings, stands in. |

A node reads a catalogue as it arrives, and Parquet's index is at the end. So the command converts the file and uploads the lines.

**Speed.** Ten million events from DuckDB, 796 MB with Snappy, read and checked in a heap of 256 MB. Other jobs kept the 32 cores at a load of 44 to 55, so these are low. The two ran side by side, three passes each.

| | Million events a second |
|---|---|
| One thread | 0.48, 0.64, 0.64 |
| The next batch decoded on a second thread | 0.53, 0.80, 0.77 |

In a profile, Snappy took 17% and writing JSON about 25%. Decoding row groups in parallel is the next step, and needs memory for each one's lines.

**Wrong guesses.** The library's stream of a page throws at its end where others return -1, which broke uncompressed files. And `admin` printed the JVM's warning about `Unsafe`, since only some commands had the flag.

**A cost of the same release.** `send` now looks at each id for [an export's changes](bugs/altered-ids.md). Reading NDJSON with that check took 2.53, 1.99 and 2.40 million events a CPU-second, beside 5.0.0's 2.83, 2.30 and 2.73.
The first version cost 30%, so long ids now skip the check for numbers.

Files from pandas, Polars and Spark were read through the commands. Four of them are among the tests' resources.
