# Salts that outlive elections

**The problem.** Salts keep an unseen rollback from reusing noise ([N5](bugs/N5.md)). In 3.0.0 each ledger's leader drew a tag, so any change of any leader salted the whole cluster. A value took 2.8 µs under one salt, 92 under 100 and
458 under 1,440, and each new salt retested every unlisted key before its release ([R29](bugs/R29.md)). With one election a day in each of 1,000 shards, that is about 720 salts.

A minute can be published twice only if the controller forgets it. So the controller should draw the seed. The hard part is that counters close a minute, and list keys under its salt, before the controller sees it.

| Option | Why not |
|---|---|
| A seed for each term of the controller, from the first unagreed minute on | The proof is one line. But if the controller's leader dies near a minute's end, every counter has closed that minute under the old seed. All would reload their day from disk, so one machine's failure would delay a release by a cluster's start. |
| The same, with an undo of the last close | Counters close many minutes ahead when releases are late, and runs and candidates have moved on by then. |
| Ledgers seal with a number that the controller's leader keeps in memory | No counter would change. But a leader that is cut off keeps the number. If the others are rolled back, it can commit its own seal of a published minute under the same seed. |
| Only one shard's leader draws tags | Still depends on elections, and misses a rollback that spares that shard. |
| **Keep the seed while running processes remember its uses** | Chosen |

Each of the controller's processes remembers, in memory only, which minutes the seed has served. The leader claims a release's minutes from a majority of them before it logs the release. That is a write-once register which no disk can
roll back, so [the proof](../docs/internals/privacy-proof.md#7-derived-noise-is-never-reused) needs nothing of terms, logs or timing. A restarted process is a stranger to the register. The leader hands the seed to a new set of processes by
claiming all remaining minutes from the old set, so restarts in turn cost no salt either.

**Measured.** In one simulated run of five nodes with eight stops and the mishaps beside them, a day had 13 salts while ledgers still drew tags. It now has 2: the first, and one after three of the nodes had restarted within three seconds.

**Costs.**

- Each release waits for one more round trip among the controller's nodes, with no disk in it.
- When half of those processes die together, the seed is replaced. Counters that have closed a minute by then reload their day. After a restart of the whole cluster the new seed usually comes first.
- A lone node gets a new salt at each start, as before.

**A trap.** A node whose view is one version ahead of the controller shows a rollback. Drawing at the very start of a term would have logged that version again, and hidden the rollback. So a leader draws only once every node has
reported or counts as silent, or when it has a release to agree on.
