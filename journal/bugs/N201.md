# N201: a leader's breach of the caps was found only after the releases

**Found by** a model that read the manual of 4.0.0. It is still open for large shards.

**How it showed.** By reading. The audit came up to 12 hours after a release, or never if the day was erased first.

**Cause.** The audit reads all of a day's listeners, so it ran rarely, and no release waited for it.

**Fix.** While a shard's day takes up to 16 MiB, a copy reports a minute's seal only after auditing it, and a release needs that report. Larger days are audited 16 times as often as before, but still afterwards. An erasure that is due now waits for 16 slots' audit at most.

The limit was also taken out, and both builds were run once for six minutes, ending at 60,000 events a second. Each had three nodes of two processors, on a machine with a load of about 240 on 32 cores. A leader's slots then took 268 MB.

| Audit before a release | The last release's lag | One node's processor time for these audits, in all |
|---|---|---|
| Up to 16 MiB | 0.09 s | 0.45 s |
| Always | 1.05 s | 2.75 s |

That work grows with the day. In proportion, a node that leads 2 GB would delay every release by about 7 s, so the limit stays. Checking each effect against a warm follower's slots would avoid the reading, but needs a second copy in memory, and was not built

**Cost.** A small shard's release waits for its audit. That wait, and the more frequent audits of large shards, were not measured.

**Tests.** `AuditBeforeReleaseTest`, `AuditRoundsTest`, and `SealAuditTest`, which has the expected failure.

## A chain of spent points

[This attempt](../../experiments/spent-chain) gives each copy 16 bytes for each listener and key index. An effect must add a first play's charge at least to what its listener had spent, and stay within the cap. It met the faults that `SlotAuditTest` plants:

| The leader | Caught at once | Also by a copy that has restarted since her last event |
|---|---|---|
| Passes the points, of the main key or a rollup | Yes | Yes |
| Has forgotten the listener | Yes | No |
| Passes `per_key` or `per_hour` | No | No |
| Charges a repeat or a price too little | No | No |

| Light listeners, in turn on a fresh 32-core machine | Without | With |
|---|---|---|
| Thousand events per CPU-second | 260, 305, 293 | 252, 249, 247 |
| Memory of three nodes, GB | 19.3, 19.1, 17.4 | 21.9, 22.7, 21.2 |

So it costs about 15% of the speed and of the memory, and **misses four of the seven kinds of fault**. A leader that forgets one play breaks the guarantee through those. Only a listener's plays tell, and they are the whole slot.
It also raised false alarms in three tests of sound leaders, and an alarm halts the cluster. In one it had kept the day's first caps after a rise; the other two were not traced.

It was not kept, since it leaves the bug open. What would close it is known: every follower warm and auditing, at three times the listeners' memory, or the audit before each release, at about 7 s of lag for 2 GB. Each breaks the promise of memory or of lag.
