# The bug scripts on 6.0.0

Testers of earlier releases left a script for each bug that they found. The scripts live outside the repository. Each starts real nodes, applies the trigger and gives a verdict, and its control leaves the trigger out.
This was their first run as a set on 6.0.0, at `8f465eeb`. Eight to ten ran at a time, on 25 shared cores with a load of 45 to 170. **None showed a regression.**

| Set | Scripts | Passed unchanged | Passed once mended |
|---|---|---|---|
| Bugs of 5.0.0 | 13 | 13 | |
| Their controls | 13 | 13 | |
| Bugs that 5.0.0 had fixed | 186 | 181 | 5 |

Two of those that passed unchanged had first failed in their set-up. `finalized-trial-takes-the-live-folder` began before 4.0.0 was built, and `trial-restore-replaces-a-day-in-the-store` lacked `socat`.
`cut-off-minute-is-called-unpublished` also passed with `--backup`. The controls of the 186 were not run.

## Those that were mended

| Script | Why it did not pass | The mended copy | In the repository |
|---|---|---|---|
| `store-a-minute-behind-saves-nothing-of-a-lost-shard` | It waited for a release while the store was down. A release now [waits for its mark](marks-before-releases.md). | Gives `skip-store-check`. In a second run, the store takes marks and nothing else. The old script accepted an empty ranking, and this one compares 200 rows. | `ObjectStoreIT.aStoreThatIsOneReleaseBehindGivesBackTheRestOfALostShard` |
| `shorter-stored-day-locks-out-the-whole-backup` | The same, with a full store | The same two runs | `ClosedDayTest.aDayThatWasRestoredInPartTakesItsEndFromAnotherBackup` |
| `restore-skips-the-whole-day-beside-a-stored-part` | The same, with a full store | The same two runs | There was none. `ObjectStoreIT.aWholeDayThatWasSavedByHandIsRestoredBesideTheStoresPartOfIt` is new, and fails if the old fault is put back. |
| `labels-risers-refused-after-new-album` | A label now gets no row of the rollup `["album"]` ([S230](bugs/S230.md)), so its risers were empty. | Uses `["label", "album"]`, and demands both changes. | `RandomCataloguesIT`, with `["label", "artist"]` |
| `storing-leader-keeps-lead-during-move` | It never reached its trigger, which is under 28 MiB of spare memory. Listeners spill to the disk, so the figure is that low only for moments. Of two more runs with a trace, the one on 6.0.0 met such a moment and passed, and the one on 5.0.0 did not get there. | Goes on once `status` says that the leader's ledgers do not fit its memory. | Only in halves: `LeadsWithinMemoryTest`, and `MembersTest.anotherLeadsWhileALeaderThatRestartedDuringAStuckMoveLoads`. The storing role that had the bug is gone. |

## After the round's last fixes

The scripts ran again on later commits, with the mended copies. Controls were not repeated.

| Commit | Scripts | Passed |
|---|---|---|
| `3416896a` | Ledgers, stress, replication, clients, leads, growth, the runbook and upgrades | 110 of 110 |
| `f7b740f8` | All the others, and two about Kafka's topics again | 89 of 91. The rest had not ended when this was written. |

No script has run on a commit after `f7b740f8`. `tracks-with-many-artists-end-the-nodes` passes even if every request gets 503, so its copy now also resends: all 300,000 events were acknowledged in 88 s.

## Noticed on the way

- A label that ranks by a rollup without `label` gets status 200 and no rows, with no word on why. The manual says so, and tests demand it. A refusal that names `group_by` would help more, and would tell nothing of rivals.
