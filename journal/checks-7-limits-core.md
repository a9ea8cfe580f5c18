# The core at 31ac8c28b

Tested by a model that had not written the code, for an hour on three cores. The recorder and checker were an earlier tester's, with more faults, a real clock and two more checks.

## Finds

- **L3301.** A power cut soon after nodes were moved to other disks destroys the cluster, since copied snapshots are never synced. 6.0.0 has it too.
- **O3302.** In cells, a gateway that is cut off stalls its producers for 6 s, and again every 20 s for a minute.

## "Capped though it fits" is the checker's artefact

Seed 73 showed 25,318 this time. All were one listener's, who was refused at 2,997 of 3,000 points, as one collision of short fingerprints would cause.
The checker asks of each later event alone whether it fits, but three at most could have counted. CAP4 allows that. It should count at most a listener's spare points.

## What held

Five runs were judged, with 7.0 million events from three Java clients and HTTP. No event was lost or counted twice, no cap was passed, no repeated read differed, and no minute was missing or partial.

| Nodes | What was special |
|---|---|
| 4 | Power cuts and kills of all, also in the middle of a start. Midnight. |
| 5 to 7 | Early events, a kill in a split, 5 shards growing to 20, a hung disk, midnight and the erasure. |
| 3 to 4 | Self-set caps, 3 million listener days, up to 320 MB led by a node, splits by size, a kill at midnight, a power cut of all. |
| 4 | A node's head start met SIGTERM, damaged logs, a cut, and 42 s without a controller. |
| 6 in cells | The real clock, with noise, so counts were judged only within it. Twelve faults, with one-way cuts and packet loss. |

The last run raised two alarms of the checker's own: a 404 before the first release, and times rounded to seconds at the edge of the lateness.

## Not judged

- A head start on an old disk, and on copied folders, gave verdicts again and settled. That run then ended in L3301, so its counts are unchecked.
- A run in which two leads and a copy were shifted failed by its harness: the busy node's mount namespace kept another node's cut volume. So **shifts are unchecked**. Do not combine `STOLEN` with power cuts.
- No split was faulted while shards were large, and no node had a real day's state. Timings under load say little on three cores.

## Leads

- `add-node` on three nodes that were short of memory, at 6,000 events a second, passed leads round for 70 s, and events waited up to 60 s. All four nodes said that they "cannot serve" their shards. It ran once, beside another test, and may be H2650.
- In that run counters logged "no node has a copy to give", naming each peer as no longer holding the shard. By the code, it was their own copy that had been closed. The message misleads.
- `Forwarder.receive` answers a round only once all its letters have answers. One stuck shard may so hold up the other shards of its leader (FLT11). Not tried.
- Large outbox segments are no longer verified before a restore. Rot in one, while counters are behind, was not tried.
