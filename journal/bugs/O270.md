# O270: pages contradicted each other, and promises had been weakened

**Found by** a model that compared the manual of 4.0.0 with itself and with that of 2.0.0, and had written neither.

## Contradictions

| Subject | How it was settled |
|---|---|
| A `capped` event in rollups | That is the design, and the pages say so ([A201](A201.md)). |
| `latest` after a rollback | The system was fixed ([A212](A212.md)). |
| Rolled-back disks | No fix exists ([L16](L16.md)). The stronger pages meant the `data` folder, and now say so. |
| Events for each core | `plan` was fixed (O263). |
| Wrong refusals under large caps | The checker was fixed (T272). |
| A slow follower | The system was fixed ([H140](H140.md)). |
| Readers beside ingest | Their share now shrinks while verdicts wait ([H112](H112.md)). |
| Full nodes | The pages mixed up two things. Events are refused once two of a shard's disks are full, or all its nodes' memory. |
| What `abandon-day` keeps | See [L29](L29.md). |
| Routes without a token | They hold no data, and the guide names them. |
| A track that moves | Both are the design: sums of tracks follow the present catalogue, and a rollup's published day cannot change. The guide says both. |
| Refusals that last the day | The exception for caps that rise is the design, and the list of promises has it. |

## Weaker promises

| Promises | State |
|---|---|
| `latest` never goes back. A quoted cell is never read as rows. | Restored by fixing the system |
| A dry run joins no consumer group. A node hands over its leads on SIGTERM. A blocked callback holds up no others. | The code still did so, and the manual says it again. The callback's 20 ms depend on the machine, and are left out. |
| Reads and events stop without a controller. `retry` while the clocks are in doubt. Expiry waits for a later day. Copied folders halt the cluster. Look-ups are limited. | Kept, since each protects data, privacy or access |
| Rankings without unconfirmed keys. Null estimates. | Kept, since the earlier answers were wrong |
| Caps that rise, fall further or freeze later. A first day's noise. Prices in place of preferred keys. Rollups with caps of their own. The audit log's share of a backup. | Kept: each came with a design, and not after a failed run. |
| Totals after disk images were put back. Intervals for listening in one span. | See [A54](A54.md) and [A81](A81.md). |
| One lost node costs seconds. `retry` comes within 8 s. Readers cannot crowd out ingest. | Still open where processor time or memory is short: [H20](H20.md), [H95](H95.md), [H112](H112.md) |
