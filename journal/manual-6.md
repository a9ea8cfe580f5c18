# The manual of 6.0.0: a second reading

One model cut the manual. Another, which had seen neither the code nor the journal, followed it as a new user, and then compared
each old page with its new one. No human reader has tried it.

## Words

Counted by `wc -w` over the Markdown in `docs`, without the results, the known issues, the proof and the audit.

| When | Words |
|---|---|
| Before the cut (8f465eeb) | 75,327 |
| After it (87037f90) | 48,014 |
| Added by this reading, after its own cuts | About 750 |

About 6,000 of the words that went are now the READMEs of `bench`, `bench/faults`, `simulation` and `generator`, and 7,700 repeated `--help`.
The additions are not paid for: the guides gave up only about 200 words of repetition.

## What was tried

All on one busy machine, once.

| Step | Result |
|---|---|
| A fresh clone, and `bin/hushcount demo` | It built in 69 s, and listed tracks. The dashboard was not opened. |
| `bin/release`, unpacked elsewhere | No link led to a missing file. But the archive had lost the generator's page and the benchmarks' methods, and its README named `bin/test`. |
| The first hour, from the archive | As written, but for SIGTERM in place of Ctrl-C. The page spoke only of a checkout. |
| Three nodes from `init`, in copied folders, and `train` | They ran. "Installing a node" did not say where `init` is explained, nor that the cluster waits for `admin begin`. The systemd unit and its user were not tried. |
| An import of two days and 172,800 events, from DuckDB's Parquet | It took 97 s, and a second run skipped both days. The file needed `--time-zone`, as the refusal said. The hint `caps.expected_events` stood after the steps that need it. |
| A backup by hand, a restore, and a total loss | The imported day's top row read the same afterwards. `status` did not show that the day was abandoned ([H1160](bugs/H1160.md)). No object store was tried. |

After the total loss, `top` without a minute retries for some seconds, and then says to try again, although `latest` gives 503 until midnight.
That stays: analysts are deliberately not told why releases are held up, and the backups guide says to name a minute.

## What the cut had made wrong

| Page | It said | In fact |
|---|---|---|
| Limits | With an object store, a rolled-back cluster halts. | Only if it was put back past a release |
| Limits | A heap of 640 MiB takes every request. | Only with names of up to 100 characters, and a ranking over days needs more |
| HTTP | A change is null unless its keys were listed throughout. | They need be listed only at its start and at each day's end. |
| HTTP | An incident marks totals for the rest of "that day". | Until the end of the day on which it ends |
| HTTP | The OpenAPI document has every parameter. | It lacked `csv` and the headers. |
| Recovery | A sentence that read as if `abandon-day` were allowed while the ledgers wait for a silent node | It is refused then. |
| Kafka | A compacted topic is refused. | Not if `send` cannot read its settings |
| Commands | An empty replay writes only `replay.json`. | Also any day that was named |
| Nodes | Replicas are in proportion to size. | Differences under 1.75 times are ignored. |

Most of these were found against the old pages, and only some were also read in the code.

## Where the lost facts are now

| Facts | Place |
|---|---|
| Alerts' remedies | `deploy/alerts.yml`, to which the page points |
| Options, such as `--keep-spaces` and `--date-format` | `--help` |
| Shapes of HTTP answers | The OpenAPI document had them. It gained the headers, the defaults of series and streams, and the warnings of `/readyz`. |
| Placement's paces and thresholds | Named constants in `control.placement`. The page again says that moves for lack of room ignore zones. |
| The estimator's doubts | `DoubtReader`, `RepeatReader` and `Doubts`, with a pointer. What a reader would notice is back on the page. |
| How `plan` finds its range | `ShareRange` and `Projection` |
| Metrics' label values, the forms of times and numbers, the consumer group's name, the client's 16 URLs, CSV columns, and some fifty smaller clauses | Back on their pages |

Left out, since the product says them when they happen: each kind of refused CSV line, what a waiting replica reports, and the dashboard's labels.
