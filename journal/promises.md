# The promises, and what checks each

A model that wrote none of the code listed these for 4.0.0, from the project's brief and the manual, and went through the list again once the manual had been rewritten. Each heading links to the exact wording.
A test was matched to a promise by the manual or by its methods' names, and was not read through. **Unchecked** marks what no test or run was found for.

It has not been made again since. The later promises, on imports, PostgreSQL, the store's marks, ceilings and rolling upgrades, were checked by the testers of [6.0.0](fault-checks-6.md) and [7.0.0](bugs-of-7.0.0.md), and `StoredFormatsIT` opens every released format.

| Check | Is |
|---|---|
| Record | [The checker](../bench/faults/README.md#the-checker), which records what clients send and get while real nodes fail. `FaultsIT` runs it. |
| Runs | That model's own recorders, which share no code with the checker. They are [described below](#the-independent-runs), and are not among the tests. |

## The brief

| Promise | Checked by |
|---|---|
| A key and minute read the same for ever, whatever crashes. | Record, Runs |
| An acknowledged event counts once, and never before its own minute. | Record, Runs |
| An event past the lateness is told so. | Record, Runs |
| Releases come in order, without gaps, and whole or not yet. | Record, Runs |
| No listener passes the caps, through any number of shards, producers and failovers. | Record, Runs, `ExactCountsIT` |
| A release whose budget is in doubt is withheld. | Record, Runs, `WithholdingIT` |
| Recovery draws no new noise for what was published, and noise needs no state for each key. | Record, Runs, `NoisyClusterIT`. **Unchecked** at 300 million keys. |
| Late events and a threefold spike do not hold up a minute. | Record, `OverloadIT`. A timed run of the checker limits the delay. |
| Live counts hide whether any one listener took part, within a daily budget, with tree noise and private choice of keys. | [The proof](../docs/internals/privacy-proof.md), [the audit](../docs/internals/privacy-audit.md), `AuditTest` |
| Some 300 million keys get 1,440 counts a day, on many machines. | **Unchecked** at that size. [Results](../docs/results.md) has the largest runs. |

## Answers to [producers](../docs/reference/http-api.md#sending-events)

| Promise | Checked by |
|---|---|
| Each event gets one verdict, in order. A bad event spoils no other, and a refused request counts nothing. | Record, `IngestTest` |
| A resend is a duplicate of the same minute until the day's end plus the lateness, and the first payload stands. | Record, Runs |
| A refusal has a cause, and is final for its request. Under self-set caps it lasts the day, unless it came ahead of its minute and the caps then rose. | Record, Runs, `LateTryTest` |
| Short fingerprints only overstate, and refuse at most about 0.03% of what fits. | Record, Runs, `SlotModelTest` |
| `retry` comes within 8 s, and a stuck shard holds up no other. | `DispatcherTest`, and a timed run of the checker |
| The Java client retries until there is a verdict, keeps within its memory, and runs on Java 17. | Record, Runs, `HushcountClientTest`, `JavaExampleIT` |
| Producers of earlier releases need no upgrade. | Runs, with 3.0.0's client and examples. **Unchecked** by any test that runs an old client. |
| Files as people save them give the same events as clean ones, or a named refusal. | `EventReaderTest`, `MisleadingInputTest` |
| The Python client and the Kafka connector skip nothing and count nothing twice. | `PythonClientIT`, `KafkaIT`, `ConnectorIT` |
| Records that Kafka deleted unread are reported, and a schema registry's fault skips none. | `ConnectorIT`, `BookmarksTest`, `SchemaRegistryIT` |
| Verdict totals are exact, or say what they lack. | Record, `VerdictLossesTest` |

## Answers to [analysts](../docs/reference/http-api.md#reading)

| Promise | Checked by |
|---|---|
| Every node, format and kind of read gives one value. Changes and sums follow from the counts. | Record, Runs |
| `latest` never goes back, and a read is whole or an error. | Record, Runs, `DownloadTest` |
| A large key is listed, stays so that day, and is missing from no download or ranking, unless it is unconfirmed. | Record, Runs, `UnconfirmedKeysTest` |
| Streams and exports give each release once, in order, across breaks. | Record, Runs, `TopicExportIT` |
| What a node keeps in memory is never stale. | `ChartsTest`. Only Runs cover a rollback, an abandoned day, a restore and expiry. |
| Rollups keep their own caps. Hourly and daily ones, and the watch list, also see capped events. | Record, Runs, `CatalogueRollupsIT` |
| A day is counted with its own catalogue, and a new one changes no count. | `ChangingCatalogueIT` |
| An exported catalogue reads back. A duet counts for both artists, and once in a sum. | `CatalogueImportTest`, `CatalogueRollupsIT` |
| A search ignores case, accents and the kind of apostrophe. | `SearchTest` |
| Intervals cover 95%, and an estimate that could be far off is null. | Runs for counts; `EstimateErrorsTest`, `EstimatesIT` |
| A late feed is marked, at most one mover in twenty is chance, and local days add up. | `DelayedFeedIT`, `MoversTest`, `LocalDaysTest` |
| A request within the limits fits a small heap, and one beyond them is refused. | `LargeReadIT`, `LongKeysIT`, `HttpIT` |

## [Durability](../docs/reference/backups.md)

| Promise | Checked by |
|---|---|
| A power cut loses nothing acknowledged or published, also while a minute is only in the journal. | Record, Runs, `JournalTest`. `FaultsIT` is too small to reach the journal. |
| Nor does it lose rows that a large node holds unsaved for a slow disk. | `HeldRowsTest`. **Unchecked** by the runs, which did not get a node to hold any. |
| One emptied, old or damaged disk is refilled, and is never believed meanwhile. | Record, Runs, `SoakTest`, `DamageTest` |
| Adding, draining, splitting and moving lose no id, cap or closed day. | Record, Runs, `MembershipIT` |
| A restored day reads as before. Revoked tokens stay revoked, and the budget counts lost days. | `TotalLossIT`, `BackupFolderIT` |
| Any one damaged file of a backed-up day is rebuilt. | `ParityTest`, `BackupFolderIT` |
| No day expires early, by a wrong clock or by a change of the retention. | `RetentionTest`, `ExpiryGuardTest` |
| An object store keeps all but about the last minute, and serves old days unchanged. | `ObjectStoreIT`. **Unchecked** on Amazon's service, and with the record running. |
| Folders and backups of formats 1 to 3 open whole, an open day included. | Runs, `StoredFormatsIT`, `StoredLedgersIT` |
| A rolling upgrade loses nothing, and can be undone until it is finalized. | `UpgradeIT`, with a release made for the trial |

## [Privacy](../docs/internals/privacy.md)

| Promise | Checked by |
|---|---|
| Keys, rollups, tallies, activity and delays share one budget, and days add up as reported. | `AccountantTest`, `NeighboursTest`, `SpentBudgetTest` |
| Noise has its stated size, the same bits everywhere, and no link between keys or days. | Record, Runs, `NoiseTest`, `GoldenTest` |
| Exact charges, rises and prices keep each listener's norm within the points. | Runs, `CapRuleTest`, `RiseTest`, `PricesTest` |
| New settings wait for an unfrozen day, and a rise of the caps changes no earlier value. | Runs, `CalendarTest`, `RisingCapsIT` |
| One listener never changes another's verdict, short of overload. | `SlotModelTest`, `JudgingTest` |
| Copies audit their leader, and halt the cluster if it overcounts. | `FaultyLeaderTest`, and the planted `judge-forgets-spending` |
| Listing, known keys, prices and next day's caps read only published values, but for the floor. | `ListingTest`, `KnownKeyListingTest`, `PublishedOnlyTest` |
| A rollback that can be seen halts the cluster. One that cannot gets fresh noise. | Record, Runs, `SnapshotIT`, `SaltGuardTest`, `ObjectStoreIT`. **Unchecked** on real ZFS and LVM. |
| A cluster that starts from copies of its first folders spends no budget unasked. | `FoundingTest`, `TotalLossIT` |
| Listeners leave disk and memory at midnight plus the lateness, also without a leader. | Runs, `KeyErasureTest`, `LeaderlessErasureIT`. **Unchecked:** nothing searches a process's memory. |
| Errors, order and time do not show whether a key was played. | `ReadTest`, `ReadWorkTest`, `TokenLimitsTest`, and the audit's timings |

## [Access](../docs/guides/access.md)

| Promise | Checked by |
|---|---|
| Each role reaches only its own routes. A revoked or expired token ends within a minute everywhere. | `OpenApiTest`, `CommandsIT`, `HealthTest` |
| A scope and the embargo hide the same rows in every kind of read. | `ScopeTest`, `AnalystsIT` |
| A sign-on gives only its groups' tokens. | `SignOnTest` |
| Reads are logged, changes are audited, and no operator passes the ceiling. | `AnalystsIT`, `AuditingTest` |
| Only present members reach the peer port, and a retired join secret admits nobody. | `TlsTest`, `PeerNetworkTest`, `JoinIT` |
| Secrets are readable by their owner alone, and only `ca.key` opens a backup. | `PrivateFilesTest`, `BackupCipherTest` |

## [Faults](../docs/internals/faults.md)

| Promise | Checked by |
|---|---|
| A node that is killed, paused or cut off costs time and needs no operator. | Record, Runs, `DeadPeerIT` |
| That time is a few seconds. | A timed run of the checker |
| Lasting defects of one disk or link stop neither verdicts nor releases. | `OrdealsIT` |
| A full disk or full memory gives `retry`, and heals. | `FullDiskIT`, `FullNodesTest`, `HeapShrinkingIT`. **Unchecked:** no test runs a node against the kernel's limit on its memory. |
| Leads go where their listeners fit. Where they fit nowhere, verdicts wait and stay right. | Runs, `LeadsWithinMemoryTest`, `LeadPlannerTest` |
| A backlog slows the intake before it delays a failover or a release. | `BacklogsTest`, `PeerCapacityTest`, `SlowFollowersTest` |
| A silent zone is not rebuilt for 30 minutes, nor a node under maintenance at all. | `OutageTest`, `MaintenanceTest` |
| Without the controller, published minutes can be read for a minute. | `ReadsWithoutControllerIT` |
| The controller logs no change that breaks one of its invariants. | `InvariantsTest` |
| One wrong clock costs nothing. | `WrongClockIT` |
| A counter copy or relay that miscounts is never published. | `DisagreementIT`, `ShuffleTest` |
| `status` names the way out, and each way out loses only what it says. | `RecoverIT`, `LostLedgerIT`, `WithholdingIT` |
| Disk, memory and threads stay level as days pass. | `EnduranceIT` |
| The systemd unit, the image and the Helm chart run a cluster. | `ChartIT` runs the chart's commands. **Unchecked** under systemd, Docker and Kubernetes. |

## [The manual](../README.md#manual) itself

| Promise | Checked by |
|---|---|
| The guides' commands print what the pages show. | `AnalystGuidesIT`, `OperatorGuidesIT`. **Unchecked:** the blocks that a page marks as not run, and commands for a cluster named `prod`. |
| The reference has every command, setting, metric and route. | `ReferencePagesTest` |
| The demo runs from a fresh clone, and the release archive runs without the checkout. | Runs, `DemoIT`, `UpIT` |
| A mistyped setting, or an address in place of a path, is refused by name. | `SettingsTomlTest`, `PathArgumentsTest` |
| `plan` forecasts the useful share within its range. | `PlanAgainstReplayIT` |

## The independent runs

They use three to six node processes on one machine, and find what a client could see. They do not judge waits.

| Recorder | Aims at |
|---|---|
| Every try and read | HTTP and Java producers, all kinds of reads, and one fault after another. It works out each listener's norm from the tree's definition, and each key's price from its published `stddev`. |
| Large state | Ten million events or more through three Java clients, under power cuts and the other faults, with splits, a drain, short memory, midnight and the lateness. Old batches are sent again, half of their counted events with another key. Every row of every release, and of a rollup, is compared with the verdicts. |
| Earlier releases | A real cluster of 1.0.0, 2.0.0 or 3.0.0 publishes with noise, backs up, and stops with a minute open. The new build must give the same answers from its folders, a day later, and from its backup after a total loss. |
| Large minutes | Minutes of 2 to 4 MiB of journal. The power is cut as each is published, and a journal is then damaged or deleted, or a disk emptied. Last, every ledger is lost too, so the minute cannot be counted again. |
| A node's memory | One node runs on, with its answers kept, while the controller's nodes are put back. At each step of the way out it must answer as a node that has just started. |

The recorder for large minutes once stopped a cluster by its own mistake. It had put an old disk back without a sync, so the next power cut tore that copy while another was emptied. The cluster refused to go on, as it should with two of three lost.
