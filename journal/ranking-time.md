# A ranking's time showed when a key was last played

## The problem

A shard's release sought each listed key in the newest run first, and stopped at the first run that had it. The comment
said that it is public that these keys were played. That is true, but when they were played is not. On a day where 120
listed keys lay idle until one listener played them at 23:56, risers at 23:56 came sooner than those at 23:55 in 80% of
pairs on a quiet machine, and in 56% ± 4 on a busy one. Reading for the whole kind of fault found three more channels:

- A minute in which nobody played in a shard had no run, and no newest minute, so one play added a source to every read.
- A merged run starts at its first play, so one play decided whether a read of an earlier minute opened it.
- The tallies of a ranking were fetched outside the look-ups' deadline.

## Options

| Option | Verdict |
|---|---|
| A dense column of the listed keys' counts for each minute | The only one with exactly equal work. It adds 1,440 values a listed key to every day on disk, and days that are already stored would still need another way. |
| Seek every key in every run, and decode only the newest that has it | Decoding 144 points or one is the same leak, a tenth the size. |
| Seek and decode everything | Up to 1,440 points a key for each release: by calculation two or three times the cost of its noise, and the whole history in the page cache. |
| **The same, with totals kept at the start of each span of 144 minutes** | Kept. A release reads one span, and the earlier ones only for keys that are newly listed. |

The totals are an array in the order of listing, with ties by key. That order is public, is the same on every copy and in the
archive, and only grows, so the totals survive a reload and need no ordinals.

## What is left

With the deadline, the same attack gives 49% ± 4. Inside a shard, 120 plays add 1.0 µs to 57. A top now takes at least 10 ms.

The benchmark's rows over HTTP are weak on a busy machine: the old code gave 0.474 ± 0.028 for risers there, and its tops and
downloads could not be told apart at all. The test that counts runs is what guards this, and it fails for the old code.
