# Watermarks: marking a producer's outage

**The problem.** A producer that is down across midnight loses its backlog as `late`, and the figures that lack it read `good` ([A910](bugs/A910.md)). Readers see marks, so a mark may not come from `late` verdicts: one listener could set it.

**The design.** Every 5 s a producer tells the cluster how long ago its input held nothing that it has not taken in by now. The controller's leader keeps, for each *source*, the moment that it has passed.
When a later moment turns late, it adds an incident from there on. [Step 13 of the proof](../docs/internals/privacy-proof.md#13-marks) has the argument, and [the wire format](../docs/internals/wire-format.md#watermarks-method-4) the message.

| Producer | Its source | If it dies | If it ends on purpose |
|---|---|---|---|
| The connector | Kafka's cluster, the topic and the group | Marked as time turns late | Marked when the group returns |
| A Java client with `source` | That name | The same | The same |
| Another Java client, or `send` of a pipe, from its fifth second on | The process | The same, until a new process with its token takes its place | Forgotten |
| `send` of files, `oneOff`, HTTP, Python, older clients | None | Nothing | Nothing |

A JVM that exits in an orderly way has ended on purpose. A connector that fails after it has worked has died, and so has `send` if it fails before its pipe ends. A source with several producers has come as far as the slowest, and stands still while a partition has no reader.

## What a watermark may rest on

Only the chosen options were built. The others were judged by reading.

| Option | Why not, or why |
|---|---|
| The newest event's time, as stream processors do | One listener's event moves it, in a sparse partition by hours. |
| The oldest event without a verdict, or the committed offsets | If a shard answers `retry`, or is cut off from the producer, the watermark stands still exactly if the producer has an event for that shard. That can be the target's alone. |
| Only that the process lives | It depends on no event, but misses a connector that is hours behind or cut off from Kafka. |
| **What has been taken in** | It stands still only once the producer's memory is full or its input is unread. Then the other listeners wait too, which the proof already leaves out. |

So events that wait in a producer's memory until they are late mark nothing, unless they fill it or their shard had no leader.

What a listener can still do is timing. Her records lengthen a connector's catch-up by microseconds, and if that ends just as time turns late, they decide the mark. A record that stops the connector, such as one whose schema is missing, causes an outage, which is then marked. It was as visible before, in everyone's counts.

The watermark is an age, so producers' clocks do not matter, and a test clock that skips hours marks nothing for a producer that runs.

## Who is a source

| Option | Why not, or why |
|---|---|
| The token | One of four producers that share it could be down unseen. |
| The process alone | Each crash would mark all later days, though its replacement runs. |
| The host | Containers get new names. |
| **A name if there is one, else the process, which a newcomer with its token replaces** | It needs no setting, and keeps count of a token's producers. |

A newcomer waits in the leader's memory until each of its token's producers has been heard again or has been silent for 30 s. So a new leader needs to know nothing of who came when.
A producer that started in the five minutes before an older one stopped replaces it too ([A3521](bugs/A3521.md)). A proper end leaves a vacancy for five minutes, which a newcomer fills first ([A3524](bugs/A3524.md)). Any other unrelated newcomer with the same token can take a dead producer's place, and the rest of that outage is then unmarked.

A producer that dies and is never replaced marks every later day, until an operator removes the incident. To forget it after a day would leave a weekend's outage unmarked. The same holds if the cluster does not hear a producer's last watermark.

## What is logged

The sources are part of the controller's state, from level 7 on. They are logged when one comes, goes, rests or is marked, and when one has moved ten minutes. A watermark is answered only after that, so a producer repeats its first and last until they are safe.
A new leader may mark up to ten minutes too much. Backups lack the sources, so a restored cluster learns them anew. There are at most 5,000.

## Costs

- An incident marks all keys, since a source does not say which regions it has. One small producer that dies withholds every ratio and verdict of those hours.
- A connector that is hours behind at midnight has its whole lag marked, in steps of a minute. A Java client cannot see its backlog, so after an outage it is presumed to send at three times its usual rate, and a faster one is marked too much.
- The controller's leader answers one small call for each producer in 5 s, and each node that passes one on connects to it, also in cells. This was not measured on a large cluster.
- `close()` waits for the last watermark's answer, up to 5 s if the cluster is down.
