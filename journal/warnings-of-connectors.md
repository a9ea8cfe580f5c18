# The connectors' warnings, judged

6.0.0's manual warned of these. Each was judged by whether it means a wrong result, a loss or a leak under the defaults.

| Warning | Verdict |
|---|---|
| `send` exits with 0 although up to 1% of the events are late. | Mended: it exits with 3, as for invalid ones. A file is still there to be read again, so its refused records need no copy. |
| The connector commits past late records, and keeps none. | Mended: [L3024](bugs/L3024.md). The figures are marked too, by [watermarks](watermarks.md). |
| A topic whose settings may not be read can be compacted unseen. | Mended: `send` refuses it without `--unique-keys`. That stops such connectors at their upgrade, until their login may describe the topic. |
| Before Kafka 2.8, a remade topic's gap can go unseen. | Mended as far as anything tells the topics apart: [L1075](bugs/L1075.md). |
| A consumer of `export --kafka` with Kafka's default isolation can read rows twice. | No safe default exists for a producer: such a consumer is given the records of aborted transactions. Each repeat has the same key, minute and count. |
| A plain `SUM` loses the interval. | PostgreSQL cannot forbid adding a numeric column, and BI tools need one to draw. The sum itself is the right figure. |
| The export checks no certificate. | Mended earlier: it is checked unless the host is loopback. |
| A materialized view, or a view of the tables behind, shows every label's rows. | Only the owner can make and grant one, and nothing can keep an owner from publishing a table. |
| Any role can count the embargoed records. | Mended in part: [S1070](bugs/S1070.md). |
| While the export is stopped, the old catalogue decides who sees what. | An embargo then ends late, which is safe. A label keeps the rows of a track that it has sold, which it could read before, and no new row comes. A new embargo on a record that was shown comes late. |
| Rows outlive the cluster's retention. | They are published values, and keeping them is a purpose of the export. |
