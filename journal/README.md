# The design journal

Why each part is as it is: the options tried, their numbers, the wrong guesses and the bugs. Figures here are from the time
of each decision; [the manual](../docs) has the current ones. Models wrote all of it, the reviews too. [`bugs/`](bugs) has a file for each
bug of the last round of testing: who found it, its cause, the fix and the test. [changed-tests.md](changed-tests.md) judges the tests that those fixes changed, and
[leads.md](leads.md) lists what is still untried.

| Part | File | Records |
|---|---|---|
| Bugs | [bugs-of-7.0.0.md](bugs-of-7.0.0.md) | What is fixed, open and unchecked |
| | [bug-scripts-7.md](bug-scripts-7.md), [warnings-of-6.0.0.md](warnings-of-6.0.0.md) | The older bugs' scripts and new seeds, and the verdicts on the manual's warnings |
| | [receipts.md](receipts.md), [watermarks.md](watermarks.md), [refused-listeners.md](refused-listeners.md) | Seeing a rollback, a producer's outage, and a crowd of fans |
| | [excerpts.md](excerpts.md), [heap-budget.md](heap-budget.md), [slow-leaders.md](slow-leaders.md) | Going on past the memory, within the heap, and beside a slow node |
| Privacy | [noise-shape.md](noise-shape.md) | Why the noise is a Haar tree and not a square-root factorization, and how it is derived |
| | [privacy-over-many-days.md](privacy-over-many-days.md) | The bound over many days, the ceiling and the signed statement |
| | [whole-catalogue.md](whole-catalogue.md) | Looking the whole catalogue up, stronger prices, and one threshold |
| | [privacy-review-6.md](privacy-review-6.md) | A reading of the privacy changes of 6.0.0 |
| | [salts.md](salts.md) | Fresh noise after an unseen rollback, without a salt for each election |
| | [listing-by-posterior.md](listing-by-posterior.md) | How low known keys' thresholds stand, and how near the filter is to the best one |
| | [known-keys.md](known-keys.md) | Listing what is public already, why yesterday is no prior for estimates, and where the catalogue lives |
| | [delayed-periods.md](delayed-periods.md) | Telling a late feed from a rise, within the budget |
| | [repeats-and-threshold.md](repeats-and-threshold.md) | What a repeat costs, and where the listing threshold and floor lie |
| | [span-estimator.md](span-estimator.md) | Scaling each span by its own refused share, in place of the day's halves |
| | [estimate-intervals.md](estimate-intervals.md) | Tallies that follow a listener all day, intervals, saturation and movers |
| | [estimates.md](estimates.md) | Estimating raw counts, and how the default caps were chosen |
| | [prices-by-key.md](prices-by-key.md) | Less noise for keys near the limit of reading, and the preferred keys that came before |
| | [self-set-caps.md](self-set-caps.md) | Choosing each day's caps, pacing heavy listeners, and rollups' own caps |
| | [rising-caps.md](rising-caps.md) | A first day without pacing, whose caps rise within minutes if its listeners are heavy |
| | [plan.md](plan.md) | Forecasting a large day from a small sample |
| | [plan-questions.md](plan-questions.md) | Proposing a rollup's share and caps for an analyst's question |
| | [heavy-days.md](heavy-days.md) | What limits the useful share of Tidewell's day, and what was tried for it |
| | [access.md](access.md) | Tokens for one label, enforced where reads get their counts and names |
| Ingest | [client.md](client.md) | Hashing in the producer, batching without a fixed delay, and finding a silent leader |
| | [client-runs.md](client-runs.md) | Encoding each event once, what that gave, and going on beside a stuck shard |
| | [connector-commits.md](connector-commits.md) | One owner for the offsets that the Kafka connector commits |
| | [parquet-input.md](parquet-input.md) | Reading Parquet, and what it costs |
| | [postgresql.md](postgresql.md) | Keeping the published figures in PostgreSQL |
| | [import.md](import.md) | Loading past days without a second budget |
| | [event-parsing.md](event-parsing.md) | Why JSON and CSV have parsers of their own |
| | [rpc.md](rpc.md) | Selector threads against virtual threads, dead peers, and certificates |
| Ledgers | [ledger.md](ledger.md) | One kind of log entry, pacing, splits, and the rows' way to the counters |
| | [ending-a-day.md](ending-a-day.md) | Erasing on time without a quorum, while no node's guess binds its shard |
| | [listener-table.md](listener-table.md) | The first off-heap layout of listeners' ids and caps, and snapshots that do not stall |
| | [bounded-state.md](bounded-state.md) | Flat slots, ids that expire, and a filter against count-min for plays by key |
| | [judging-once.md](judging-once.md) | The ledger whose leader alone judges: its protocol, the evidence for it, and what remains to do |
| | [older-day.md](older-day.md) | Finishing an older format's day: its memory, and erasing it without a leader |
| | [ledger-audit.md](ledger-audit.md) | How copies check their leader, and what a failure leads to |
| | [ledger-files.md](ledger-files.md) | Runs, images and id files, erasing by keys, and what a follower pays |
| | [judging-in-passes.md](judging-in-passes.md) | Where a ledger's time goes, smaller records and tables, and the compiler's options |
| | [cap-state.md](cap-state.md) | What a ledger keeps of each play, why its charges suffice, and how prices and new rollups fit |
| | [catalogue-rollups.md](catalogue-rollups.md) | Rollups by album, artist and label, the watch list, and what the caps take from an artist's week |
| | [private-kept-shares.md](private-kept-shares.md) | Noise for the table of what a daily rollup's caps keep |
| | [daily-estimates.md](daily-estimates.md) | Adding back what a daily rollup's caps refuse, and noticing when the table for it no longer fits |
| | [catalogue-history.md](catalogue-history.md) | Keeping the catalogue that each day was counted with |
| | [merged-releases.md](merged-releases.md) | Answering rankings from a merged release |
| | [years-of-days.md](years-of-days.md) | The view after years of days |
| | [listener-tables.md](listener-tables.md) | A table for each listener, checkpoints that merge, and cheaper rollups from the catalogue |
| | [large-machines.md](large-machines.md) | Why light listeners cost more than in 3.0.0, and what local changes gained |
| | [written-bytes.md](written-bytes.md) | Packed effects, and rows that are never written |
| | [store-speed.md](store-speed.md) | Why the new ledger misses its targets for processor time, and what each change gained |
| | [slots.md](slots.md) | A slot that is its own image, two bytes a key, lists that rollups share, and their costs |
| | [raft.md](raft.md) | Choosing Ratis, and replacing its transport |
| | [raft-audit.md](raft-audit.md) | Checking Raft's invariants on real Ratis |
| | [restart-gate.md](restart-gate.md) | Keeping Raft safe when a disk forgets |
| | [dead-member.md](dead-member.md) | Restarting beside a dead node, without trusting a disk |
| | [faults-under-load.md](faults-under-load.md) | Slow leaders, slow returns and shards without a leader, on real machines |
| | [fault-runs.md](fault-runs.md) | Earlier runs of the fault checker |
| | [storing-copies.md](storing-copies.md) | Two copies decide and one stores, voting before loading, and one shard a node |
| | [moves.md](moves.md) | Moving and splitting shards: growth, repair, the pause at a split, and a move that never finished |
| | [paused-leader.md](paused-leader.md) | Why a paused leader cost more than a killed one, and the cure |
| Counters | [counter-storage.md](counter-storage.md) | A day's counts and history, in memory and on disk |
| | [counter-journal.md](counter-journal.md) | What a release waits for, and its cost late in the day |
| | [counter-rows.md](counter-rows.md) | What a row costs, the aim that it misses, and why rows still carry text |
| | [ranking-time.md](ranking-time.md) | A ranking's time showed when a listed key was last played |
| | [counter-shards.md](counter-shards.md) | Why each day has its own number of counter shards |
| | [shuffle.md](shuffle.md) | Rows on credit, relays, and the sums that check them |
| | [counter-recovery.md](counter-recovery.md) | How a copy with no log of its own comes back |
| Control | [controller.md](controller.md) | Publishing a minute, witness files, and placement |
| | [recovery.md](recovery.md) | Lost shards, abandoned days and backups, and what running them found |
| | [marks-before-releases.md](marks-before-releases.md) | Why a release waits for the store |
| | [copies-and-backups.md](copies-and-backups.md) | Telling a copied folder from its original, sealing backups, and restoring settings and tokens |
| | [object-storage.md](object-storage.md) | A backup after every release, old days off the nodes, and a witness outside the disks |
| | [last-copy.md](last-copy.md) | One writer and one deleter for the store, and what a restore takes |
| | [joining.md](joining.md) | Identical nodes, the Helm chart, and one command for all ways out |
| | [rolling-upgrades.md](rolling-upgrades.md) | Levels, finalizing in two steps, maintenance, and what remains |
| Interfaces | [http-server.md](http-server.md) | Threads, memory, broken downloads, and the look-up deadline |
| | [look-up-latency.md](look-up-latency.md) | Where a look-up's time goes, reading `latest` without the leader, and reads of 800 shards |
| | [command-line.md](command-line.md) | Local clusters, start-up time, and `send` |
| | [connectors.md](connectors.md) | `replay`, and Kafka in both directions |
| | [labels-tools.md](labels-tools.md) | Sign-on as tokens without a secret, and intervals that add up in SQL |
| | [dashboard.md](dashboard.md) | Showing what a noisy count is worth, and the demo |
| Speed | [baseline.md](baseline.md) | The first commit that did the whole job, and its figures |
| | [speed-benchmarks.md](speed-benchmarks.md) | Checking noisy counts under load, and a fair comparison with Flink |
| | [where-the-time-goes.md](where-the-time-goes.md) | Twelve servers at full rate: what they do, what they wait for, and the limit |
| | [scale-7.md](scale-7.md) | Where the time goes on 9, 48 and 258 one-core servers, before and after the work below |
| | [checks-7-speed.md](checks-7-speed.md) | Recorded runs of that work under faults |
| | [peer-7.md](peer-7.md) | Events per CPU-second beside 6.0.0 |
| | [start.md](start.md) | A start until its shards have leaders: the extra election, handshakes, and what can wait |
| | [opening-slots.md](opening-slots.md) | A start from there: short tails, and leads before all else |
| | [uneven-machines.md](uneven-machines.md) | Shifting work by measured load, and how the first rule failed |
| | [one-beat.md](one-beat.md) | What a node's fixed cost is made of, and a beat that real clocks broke |
| | [splits.md](splits.md) | A child that takes over its parent's slots and lead |
| | [gathering.md](gathering.md) | Fewer messages through gateways, and a needless snapshot at a zone's return |
| | [last-tuning.md](last-tuning.md) | Tuning that gained nothing, and runs of ten minutes |
| | [full-pipeline.md](full-pipeline.md) | Speed without a new ledger, and what stands in the way of twice Flink |
| | [hot-path.md](hot-path.md) | What tuning gained, and the target that it missed |
| | [transport.md](transport.md) | What a Raft group costs, and sharing threads, packets and beats between groups |
| Testing | [generator.md](generator.md) | Synthetic events as a function of their index |
| | [fault-checker.md](fault-checker.md) | Judging the promises from outside, and planted bugs |
| | [promises.md](promises.md) | What the brief and the manual promise, what checks each promise, and what nothing checks |
| | [late-first-tries.md](late-first-tries.md) | A refused event that was counted, and the fence that makes refusals final |
| | [placing-leads.md](placing-leads.md) | Copies by disk, leads by memory and load, and waiting for a silent zone |
| | [sizing.md](sizing.md) | What `plan` and self-set caps take a listener to need |
| | [full-memory.md](full-memory.md) | A copy that only stores, moves by memory, and what a node says without a controller |
| | [simulation.md](simulation.md) | Running whole nodes from a seed, and what that found |
| | [whole-day.md](whole-day.md) | Checking runs on machines that share no files, and what a full day asks of one node |
| | [scale.md](scale.md) | What grows with the cluster, and the prediction for 800 servers |
| | [cells.md](cells.md) | Two hops for events, reports, views and reads, and where they beat direct traffic |
| | [one-core-nodes.md](one-core-nodes.md) | What held back one-core nodes: the compiler, then look-ups behind ingest |
| | [cold-start.md](cold-start.md) | What the compilers cost a starting node, and the first try of an AOT cache |
| | [ledger-recovery.md](ledger-recovery.md) | Serving before files are checked, catching up, admission by backlogs, warm heirs, and the AOT cache |
| | [successors.md](successors.md) | Why large ledgers recovered slowly: successors, lent memory, and shares by a node's size |
| | [overload.md](overload.md) | Credits, cheap resends, leads that stay, and a faster failover |
| | [slow-followers.md](slow-followers.md) | Bounding what a failover waits for: measuring, pacing and replacing a follower |
| | [cold-starts.md](cold-starts.md) | What the wait after a power cut is made of, and the order in which a node loads |
| | [real-machines.md](real-machines.md) | Every run on separate machines, up to 997: priorities, a retry storm, slow machines, running out of memory, and the cost of a message |
| Reviews | [privacy-review.md](privacy-review.md) | Two attempts to break the proof and its code, the second on self-set caps, pacing and bounded state |
| | [safety-review.md](safety-review.md) | A search for lost events, changed answers and stalls |
| | [library-assumptions.md](library-assumptions.md) | The HTTP server and the Kafka connectors against their libraries' source |
| | [fresh-start.md](fresh-start.md) | Following the manual as a new user |
| | [design-review.md](design-review.md) | Repeated logic, dead code, and the manual against the program |
| | [leaks-review.md](leaks-review.md) | A check of the mended wrong answers and leaks, and of two loosened tests |
| | [layout.md](layout.md) | Modules, packages, and the classes that were renamed |
| | [scale-6.md](scale-6.md) | 6.0.0 on 258 servers, and tenths of two days |
| | [bug-scripts-6.md](bug-scripts-6.md) | The scripts of earlier bugs, run on 6.0.0 |
| | [manual-6.md](manual-6.md) | Shortening the manual, and a newcomer's reading of it |
| | [results-of-4.0.0.md](results-of-4.0.0.md) | The figures of 4.0.0 |
| | [fault-checks-6.md](fault-checks-6.md) | Recorded runs of 6.0.0 under faults, checked against the promises |
| | [test-queue.md](test-queue.md) | Running the tests of all modules from one queue |
| | [runs-of-1.0.0.md](runs-of-1.0.0.md) | The figures of the first release, on one machine and on many |
| | [earlier-results.md](earlier-results.md) | The figures of 2.0.0 and 3.0.0 |
| | [earlier-releases.md](earlier-releases.md) | What 2.0.0 and 3.0.0 added and fixed |
