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
