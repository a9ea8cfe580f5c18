# Were the changed tests kept as strict?

A model that had written none of it read every change to an existing test, scenario and planted bug from `bd205f7d` to `b70bed82`. It ran nothing.
No time limit or margin was loosened, no seed was swapped for another, and no test was deleted. Three tests ask less of the system than they did. Later changes have their own readings below.

## Tests

| Test | Change | Verdict | Disclosed |
|---|---|---|---|
| `DeadPeerIT`, `ShrinkTest` | Beside a dead node, a restart and an emptied disk now come one after the other. | **Weaker:** both at once used to heal unasked. That was unsafe, and a new `ShrinkTest` case demands the wait and no loss. `DeadPeerIT` has that case too. | L15 |
| `SoakTest` | Declares the absent member dead when the gate gives one particular reason. | **Weaker** on going on unasked, and it takes the gate's word that the reason holds. As strict on loss. | L15 |
| `WithholdingIT`, two disks emptied | Published minutes were compared only after `declare-controller-lost`. A refusal is checked too. | It had lost the reads while the controller is down. They are back, so it is stricter. | No |
| Old disks in the simulation and the fault checker | None, but they are file copies, which the product now recognises. | **Narrower in effect:** they no longer stand for an image of a whole disk. Only the Raft tests' `rollBack` imitates one. | No; L16 reads as if all did |
| `Saboteur`, `Volume` | Data moves to and from the volumes one node at a time. | As strict: power still fails on all victims at once, and they restart on those disks. | L16 |
| The simulation's `Producers` | Without cells it asks any node for the route. | Changed after a seed failed, and easier, but the old model was wrong: the real client already did this. | H27 |
| `PlannerTest` | The dead nodes are those leaving, not all the members. | As strict on keeping them; further members are now allowed, as the fix requires. | L11 |
| `CapPlannerTest`, `KnownKeysPlannerTest` | A plan gives up from 23:50, not from 23:00. The slow catch-up runs on the real clock, and must end in 10 s, not 300. | As strict; see [the second reading](#the-second-reading). | N11, H17 |
| `SavepointsTest`, `FailingNodeTest`, `RetentionTest`, `ControllerLeaderTest` | Releases take two steps, so two copies save before the others stand still. L25's case moved to `SavedReleaseTest`. | As strict. | L25 |
| The simulation's `TWO_COPIES_LOST` | It strikes once every copy's log has the released minutes. | **Narrower.** Changed after seed 46 failed: its survivor had been cut off until just before, lacked a release, and was rightly refused. Later events can still be lost. | L25 |
| `ControllerLeaderTest` | One copy beside a silent node is a hold, not a failed start. | As strict: nothing may be published meanwhile. | Not as a test's change |
| `WitnessTest` | Witnesses are founded first; one that does not vouch now records minutes. | As strict: nothing vouches that did not. | Not as a test's change |
| `counter/Expect` | Demands the rows of keys that were hidden earlier. | Stricter. | A5 |
| `KafkaIT` | Exit code 1 and a total, for 3 and a log line. | As strict. | L6 |
| `CommandsIT` | Misuse exits with 2; an old disk is named as such. | As strict. | R24; the wording only in its commit |
| `TotalLossIT` | Two more files a day; the parity is deleted before a missing shard must fail. | As strict, and a damaged shard is added. | L8 names the test |
| `FullDiskIT`, `ExactCountsIT` | Wait for a condition where they slept. | As strict, except that the refusal of events is no longer due within a second. | T4 |
| `EstimatesIT`, `KnownKeysIT`, `PreferredKeysIT`, `SelfSetCapsIT`, `CommandsIT` | Fixed secrets; `PreferredKeysIT` publishes one release earlier. | The same margins, on one draw. `PreferredKeysIT` now avoids a race that the product keeps. | T4 |
| The dashboard's test | Starts at midnight; a direction control is dropped from a name. | As strict: both old expectations were the bugs. | D6, D12 |
| `Registry`, `ModelContractTest` | Set-up requests are repeated; simulations run one at a time. | As strict: only the harness changed. | In their commits |
| `kafka-commits-early.patch` | Follows a renamed variable. | The same bug and expectation. | Not needed |
| `StoredFormatsIT` | None. | Format 3 was not yet pinned. | |
| `LargeCapsTest` | Ids no longer expire, so the test that expected a retimed resend to count now expects a duplicate. Level memory is asked only of cap rule 2; rule 3 is held to what `plan` allows. | **Weaker** on memory, which is the cost of the fix. | A7 |
| The fault checker, `Fate` | Allows `late` for an acknowledged event only once its whole day is past, under large caps too. | Stricter. | A7 |

The rest follow renamed methods or the format's number, or only add checks.

## Scripts that showed bugs

| Script | Change | Verdict |
|---|---|---|
| `abandon-after-power-cut-loses-the-whole-day` (L29) | The order may be refused; the last release must be readable too. | Agreed, and stricter on data. Once refused, it does not reach the fix's second case, which `SavepointsTest` is named for. |
| The witnesses' scenarios (N4) | A cluster of two gets `declare-moved` after each move. | Agreed: N4 names that cost. The same check for a minute published twice. |
| `declare-dead-cannot-start-child-of-split` (H15) | Waits for a seed, not a directory. | Agreed; the same moment and verdict. |
| `disk-emptied-under-running-node` (L37) | Starts the node again if it exits. | Agreed; the same verdict. The refill now needs a service manager, as L37 says. |
| `proxys-502-ends-export-follow` (R18) | Its message bears an empty log. | Agreed; the same verdict. |
| `published-minutes-are-called-abandoned` (A20) | The stream may give an error. | Agreed, but looser than need be: any error passes, where A20 promises 503. |
| `status-hides-the-node-left-on-1.0.0` (O12) | Publishes a minute before the upgrade. | The same verdict, but the original was not wrong: it met a new halt, which N1 names as a cost. O12 does not mention the change. |
| `old-folders-wait` (N6), `two-clocks-leap-ahead` (L28) | No original of that name. | Not compared. Each checks only the part that its bug's file calls fixed. |

## Founding, clocks and witnesses

| Test | Change | Why |
|---|---|---|
| `RosterOffersTest.aFounderThatNobodyReachesDoesNotFoundAgain` (L13) | Replaced by `NewDiskIT.aFirstNodeWithANewFolderTakesNoEventsWhileNobodyReachesIt`. | It forbade a controller, which a true first start needs to take its order. The new one forbids events and answers, on real nodes. |
| The simulation's reads | If no value was read before a disaster, all releases are read first. | Seed 178 lost every disk before its first read, so it checked no value and failed for that. It broke no promise. |
| `TotalLossIT` | Waits for the hold, not for a settled cluster, and a backup before the restore must fail. | A cluster that is created again no longer counts at once. |
| `ControllerBackupTest.aFirstStartWithinAWeekNeedsNoOrder` | Replaced by `FoundingTest.theOriginalFolderBeginsUnaskedButOnlyOnce`. | That week was N6. |
| `WithholdingIT`, a damaged witness, and `WitnessTest.aHardLinkKeepsNoOldWitness` | The node starts and abstains, where it had to refuse. | H23. The rollback must still be seen. |
| `KnownLimitsTest.theOriginalsOfBothMovedFoldersOfTwoLoseNothing` (L16) | Replaced by the case of two in `CopiedFolderTest.theOriginalsOfMovedFoldersCountAsCopies`. | It wanted a leader with entries that no disk has. The group must stop. The known bug is now that of a group of one. |
| `WithholdingIT.countsFromUnderAnotherSecretAreNeverServed` | Gives `begin --first-start` to make the cluster again. | It no longer counts otherwise. |

## Changed with the fixes for overload

[The second reading](#the-second-reading) covers these.

| Test | Change |
|---|---|
| `SnapshotReserveTest` (S7) | It waited for the refill that the fix forbids. It now waits for that or the refusal, asserts the same, and then demands the refill once there is room. |
| `HeldRequestTest` (H21) | It expects the 429 within the same 8 s. No node could have given it the memory in time. |
| `CellPlannerTest`, `PlannerTest`, `polling-storm.patch` (H22) | Clusters of 66 to 250 nodes name a cell size, since they no longer get cells unasked. |
| `KnownLimitsTest` (H19) | The slow election moved to `SlowVoteTest`, with the same delay and limit. |

## Changed with version 3 of the estimator

The model that made these changes lists them. [The second reading](#the-second-reading) covers some.

| Test | Change |
|---|---|
| `EstimatorTest` | A spike is within 20 again. A morning key's upper end is under twice its raw count plus its noise, where it was seven times; where most events are refused it may be null instead. Four tests of when a small audience is *not* flagged, and the values of frozen hours, now run under version 2, since version 3 flags them on purpose. |
| `EstimateStabilityTest` | Needless scaling may cost 1%, where it was 3%. The three large keys are still held to a scaled count, one with 5% more: they have 1.04, 1.07 and 1.09 times the count's worst swing. An estimate that follows a large key each minute scales its noise too. A higher bar for following a key changed nothing. |
| `AdviceTest`, `CommandsIT` | The recommendation scores twice the frozen caps again, and movements are exact again. |
| `EstimatesIT` | A saturated estimate must be null, where it had to be within 15%. |
| `HeavyDayTest` | The whole day must lie in the plan's range. The margin of 20% holds unless the plan says that it cannot tell. |
| `OfflineIT` | The plan's settings spend a fifth on estimates, or its first hour would have none. The margin stays. |
| `StagedCounters`, two of the dashboard's files | Their audiences would get no estimates, so the first has tallies, and the others an epsilon of 500. The default budget's wording is checked in `names.test.js`. |
| The fault checker, `estimate-changes.patch` | An estimate may be null if it is saturated. The simulation looks for the planted bug with `--exact`, and catches it on seed 0. |

## Ids from content, and exit codes

| Test | Change | Why |
|---|---|---|
| `RowRulesTest`, an event before its day's plan | Demanded the same id before and after the plan. Now demands that the earlier one cannot count. | An id cannot follow from fields that are not chosen yet (A2). |
| `RowRulesTest`, a play that lacks its day's field | Demanded an id from the other fields. Now demands a refusal. | That id let the play count twice (A2). |
| `UpIT`, a test clock before 1971 | Expects the exit code 2, not 1. | R24. |
| `WideReadTest` | Its scripted shards cut an answer by its bytes, as real ones do. | For the new case of long keys. |

## Survivors and late halts

| Test | Change | Why |
|---|---|---|
| `WritingOffTest`, another survivor | No longer demands a refusal once the first survivor is dead. A new case demands it until that one's lease is out. | That refusal was H35. `SurvivorCheckTest` now refuses a node without a copy. |
| `CopiedFoldersTest` | Demanded that a late request halts again under another leader. Now demands that it does not, and that a later copy does. | That halt was H36. |

## The second reading

A model that had not written the changes read these, and ran only seed 46.

| Test | Verdict |
|---|---|
| `TWO_COPIES_LOST` | The old test was wrong, and the system right: it demanded that `declare-lost` take any survivor, and the manual promises a refusal for one that lacks a release. But the new one is **narrower**. It waits for every applied entry, not only the seals, so the simulation no longer meets that refusal or a survivor that is seconds behind. `LostLedgerIT` has the refusal. The failure could not be repeated: with the old disaster, seed 46 passes at `4bfdef62`, so its cause rests on the author's account. |
| `CapPlannerTest`, `KnownKeysPlannerTest` | As strict. The old ones demanded giving up an hour early. The same 10 s hold from 23:50, and a day that has begun is held to less. |
| `SavepointsTest`, `FailingNodeTest`, `RetentionTest`, `ControllerLeaderTest` | As strict. Their old states can no longer arise, and `SavedReleaseTest` asks more than the case that it replaces. |
| `LargeCapsTest` | **Weaker** on level memory, as listed, and stricter on ids and surges. |
| The simulation's reads, `TotalLossIT`, `WithholdingIT`, `WitnessTest`, `CopiedFolderTest`, `RowRulesTest`, `Fate` | As strict or stricter. |
| `SnapshotReserveTest`, `HeldRequestTest` | As strict: the same assertion and limit, and one more. |
| `CellPlannerTest`, `PlannerTest` | As strict for the cell sizes that they name. The default size is now tested at 256 and 1,000 nodes only. |
| `EstimatorTest`, `EstimatesIT` | Tighter margins, but **weaker** where an estimate may now be null: a number was demanded there. That follows the product. |
| `HeavyDayTest` | **Weaker:** the plan escapes the 20% by saying that it cannot tell. The range must hold the truth, which is new. |
| `EstimateStabilityTest`, `OfflineIT` | Stricter, and the same margin under an easier setting. |

It left the rest to [another reading](#another-reading-of-the-estimates-tests) and [the third reading](#the-third-reading).

## Changed with the lasting faults

[The third reading](#the-third-reading) covers these.

| Test | Change |
|---|---|
| The simulation's model of Raft | Answers the gate's plain question without its disk, and says when that hangs, as the product does. Changed after ordeals had stalled ([T1](bugs/T1.md)). |
| `OrdealsTest`, which is new | Its restart came at a random moment, and one seed met H37. It was moved to after a release, or before the defect, and six seeds were left out until H37 was fixed. |
| `RpcTest` | The sleep past a ping's time-out became two cases: a real server answers a ping, and a held call outlives one that a scripted server answers. |

## Days in doubt after a rollback

| Test | Change | Why |
|---|---|---|
| `ClosedDayTest`, `WithholdingIT` with emptied disks | A lost minute of an earlier day gives 503, and 404 only after `give-up-days`. It gave 404 once counting had resumed. | A later restore contradicted that 404 (A20). |
| The simulation's `Disaster` | The operator runs `give-up-days` if days are still in doubt after the restore. | That is a step of the runbook. Without it `status` rightly keeps a problem, as in seed 155. |

## Another reading of the estimates' tests

A model that tried to break the fix of A14 and A15, and had not written it, read these tests. It did not run them.

| Test | Verdict |
|---|---|
| `EstimateStabilityTest`, `AdviceTest`, `CommandsIT`, the spike, `EstimatesIT`, `StagedCounters`, `History`, `FirstEstimatorTest` | As strict or stricter. `EstimatesIT` follows the new rule. |
| `HeavyDayTest` | **Weaker.** For its own case, `plan` says in all five columns that it cannot tell. So the 20% margin almost surely never runs, and the lower end is 0. The rule allows "cannot tell", but nothing holds a heavy day that can. |
| `EstimatorTest` | **Weaker for version 3.** The guards against needless flags run only under version 2. The test of a small audience moved its two flagged cases there too, which its entry does not say. The tighter morning bound is skipped whenever the estimate is null. |
| `EstimateErrorsTest`, which is new | `assertHold` divides by all readings, not by those shown. If under a tenth is shown, all of them may miss their interval. Only steady totals have a floor on what is shown. It had no sum. |
| `OfflineIT`, two of the dashboard's files | Their workload changed, as their entries say. Estimates at the default budget are no longer tested there. Acceptable. |

`assertHold` was then tried with its limits taken from the readings that are shown, and three of its seven cases failed: 2,016 events with 1,000 or 4,000 listeners, and 400 events with 15,000.
The first failures, in no order, were one total outside its interval where none was allowed, five totals far off where one was, and one hour far off where none was. It has since been [made stricter](#the-estimates-tests-made-stricter).

## Further changes

| Test | Change | Checked |
|---|---|---|
| `ShippedNodesIT` | The first send's events must be counted or duplicates, where all had to be counted. On a busy machine one batch was sent twice. The release must still hold them all. | In [the third reading](#the-third-reading) |
| `WithholdingIT` | Reads the roster, where it searched its text, which now names removed nodes too. | In [the third reading](#the-third-reading) |
| `ListingTest` | The test of the cheap bound went with that bound. | In [the third reading](#the-third-reading) |
| `FoundingTest`, `WithholdingIT`, `StoredFormatsIT`, the simulation's `ALL_DISKS_LOST` | They expected emptied disks to need only `abandon-day`, which was [N20](bugs/N20.md). They now restore first, or give `--no-backup`. The first two also show the refusal. | In [the third reading](#the-third-reading) |
| `TotalLossIT` | Expects "admin begin" in the status, and no longer shows that a successor's backup does not displace the lost cluster's. | **Slightly looser**, by a model that had not written it |
| `RosterOffersTest` | Forbids offers only from callers that may have been removed. | That model found it needed for H13 |
| `LargeCapsTest`, `LedgerModelTest` | Lost the boundary of an id's expiry under cap rule 2, memory through midnight under rule 3, and large caps with a rollup under rule 3. | **Weaker**, by a model that had not written them. All three are back since `85ee16c0`. |
| `IdArchiveTest.idsStayInMemoryWhileNoFileCanBeMade` | Expected the failure that was H42. It now expects an archive in memory, checks every id, and again after the move to disk. | In [the third reading](#the-third-reading) |
| `CounterPlannerTest.lackingADay`, `ReadTest` | The first loses its day by a rollback, where it wrote one into the budget's list ([H63](bugs/H63.md)). The second's cluster without a release no longer has an expired day ([A50](bugs/A50.md)). The assertions are the same. | Not yet by another |
| `RpcTest`, `FullDiskIT` | Three sleeps became waits for a condition ([T4](bugs/T4.md)). The assertions are the same. | In [the third reading](#the-third-reading) |

## The estimates' tests, made stricter

[The third reading](#the-third-reading) covers these.

| Test | Change |
|---|---|
| `EstimateErrorsTest` | `assertHold` takes its limits from the readings shown. Each case also runs with a key of 0.5% of the events, and the floor on what is shown moved to that key: one of 5% cannot be told from a hit that `per_key` cuts (A29). The cases of bots and hits run on twelve draws. |
| `EstimatorTest` | The four guards against needless flags run under version 3 too: two on its `unbounded` flag, since small audiences are null anyway, and two with larger audiences. The flagged cases run under both. A null morning key still skips its bound. |
| `EstimateStabilityTest` | The first limit on large keys' worst swing is back, as a known bug (T3). |
| `HeavyDayTest` | Its day must say that it cannot tell. A second heavy day must tell, and be within 20% either way. |
| `StagedCounters` | Regions have counted tallies too. A key with more events than its region is now null. |

## Tests that depended on the machine's speed

Each failed once on a machine at ten times its cores' load. [The third reading](#the-third-reading) covers these.

| Test | Change |
|---|---|
| `GateTest`, `DamageTest` | After the same time without a leader, they wait for the gate's reason, where they demanded it at once. |
| `Drill.send` | A batch may be all `duplicate`, since a request that got 503 is sent again. The published counts must still hold it. |

## The third reading

A model that had not written the changes read those that no other had, and every change to an existing test from `beef3018` to `f4fa4ed1`.

It put three things back, and they pass:

| Test | Had lost |
|---|---|
| `WithholdingIT`, two disks emptied | The reads while the controller is down. |
| `WritingOffTest` | The refusal of a survivor that is down or holds no copy, which no test had any more. It is now in `SurvivorCheckTest`. |
| `OrdealsTest` | The restart at a random moment, which was moved after it had failed. The node now restarts then, and again after a release. |

| Test | Verdict |
|---|---|
| `ShippedNodesIT` | **Slightly weaker**, and the old one was wrong, since a client may send twice. A few new events that were called duplicates would now hide in the noise. |
| `Drill.send` | **Slightly weaker**, for the same reason. Where counts are exact, the releases still show such an event. |
| `GateTest`, `DamageTest` | **Slightly weaker,** after a failure: the gate's reason may come later, and need only be part of the problem's text. The time without a leader is the same. |
| The simulation's `Disaster` | **Slightly weaker:** it gives up days on the product's word that they are in doubt, so it would miss a needless doubt. `ClosedDayTest` has that. Restoring first is the new runbook. |
| `EstimateErrorsTest` | Stricter limits and more cases, but **weaker** in one: a steady key of 5% of the events may now always be null. |
| `WritingOffTest` | **Slightly weaker:** while the first survivor runs, any refusal passes. The rest follows H35. |
| `NewDiskIT` | **Weaker** than the known bug's test that it replaces, which forbade a controller. It forbids what a user would see, and N6 needs that controller. |
| `FullDiskIT` | The same assertions. The disks stay full until the clock's order ends, which may be under the former 5 s. |
| `SamplerTest` | Stricter on quantiles. The bound on the noise's error now rests on those tighter figures, and for salted noise holds only for a day's mean, as `SamplerError` now says. |
| `ListingTest` | As strict: the bound is gone from the product. |
| `RowRulesTest`, `CopiedFoldersTest`, `FoundingTest`, `StoredFormatsIT`, `IdArchiveTest` | Other expectations, as exact. The old ones were A2, H36, N20 and H42. |
| The simulation's model of Raft | As strict. The product too answers a plain question without its disk, and reports one that hangs. Both use the same `Testifier`. |
| `LostLedgerIT`, `RpcTest`, `SlowVoteTest`, `UpIT`, `WideReadTest`, `SoakTest`, `FaultsIT`, `KnownKeysTest`, `ExpiryGuardTest`, `BackupsTest`, `SnapshotReserveTest`, `LoadGuardTest`, `StagedCounters` | As strict: the same limits, seeds and assertions, or more. |
| The rest of `WithholdingIT`, `ClosedDayTest`, `ChangedKeysTest`, `ClockLeapTest`, `LargeReadTest`, `LastingFaultTest`, `LedgerMachineTest`, `HeavyDayTest`, `EstimatorTest`, `EstimateStabilityTest` | Stricter than before these changes. |
| `LargeCapsTest`, `LedgerModelTest`, `DeadPeerIT` | The lost checks are back. Level memory is still asked only of cap rule 2, and `DeadPeerIT`'s case takes the operator's order. |

These scripts expected what the fixes rightly forbid. Their changed copies keep trigger and verdict, and pass with and without the trigger.

| Script | Change |
|---|---|
| The eight that use `lose_every_machine` | They give `begin --first-start`. After a loss that is the operator's mistake, but only so does the cluster count before its restore, as it did when they found their bugs. `TotalLossIT` has the runbook's order. |
| `disk-snapshot-reuses-noise`, `copied-witness-vouches-without-birth-time` | They give `begin --first-start`, on a true first start from copies. |
| `producer-keeps-route-of-lost-cluster` | It waits for the controller, not for a settled cluster, and moves the clock after the restore. |
| `declare-dead-cannot-start-child-of-split` | It waits for a child's seed or snapshot, since the directory now comes with the order. |

## After estimates became null more often

| Test | Change |
|---|---|
| `RegionByRegionTest` | **Weaker:** measuring region by region finds 58.5% of a small day's useful share, where 60% was demanded. The test demands 55%, and the old limit stays as a known bug under T3. It has had no second reader. |

`PlanAgainstReplayIT`'s replay outlasted the two minutes that any command had, on a machine at five times its cores' load. `replay` and `plan` were given thirty for a while.
They then had two again, as in 2.0.0, and `LongReplayIT` its first limit of twenty ([R43](bugs/R43.md)).
That test then failed in the same way, and takes 112 s in all on a quiet machine, so `replay` alone now has ten minutes. A model that had not written this read it, and found that no test has lost a check that it was meant to make.

A model that had not written them read the changes for N20 to `FoundingTest`, `WithholdingIT`, `StoredFormatsIT` and `ALL_DISKS_LOST`, and found them as strict or stricter.

## The shorter of two loads

`BacklogTest.ofTwoLoadsTheMuchShorterIsUrgent` failed on a busy machine, where the second node's snapshot was 73 entries behind, against the preferred leader's 106, which count half. The product chose rightly.
The test now brings about what it assumed: the first node's log holds every entry, and the second has a snapshot of them all. Its assertions and limits are the same.

The disks of `LedgerMachineTest.atTheDisksFloorIdsCountAsMemoryUntilThereIsRoom` and `IdArchiveTest.twoLoadsDoNotCountOnTheSameDisk` stand at the floor, where they stood at the reserve ([H42](bugs/H42.md)). Their assertions are the same.

## An election in mid-move

`MembershipTest` was the open test of [L76](bugs/L76.md). It demanded one of the two possible fixes, that no step swaps a voter, and the other was made. `ElectionDuringMoveTest` replaces it, and brings the election about on Ratis.
A model that had written neither read both, and agreed that it is as strict. It also agreed to the script's changed wait, and saw it show the loss on the old code and pass on the new, twice each.

## Checks that were put back

A model that had not written them found these weaker than they had been.

| Test | Now |
|---|---|
| `GateTest`, `DamageTest` | They still wait for the gate's reason, but demand it whole again. |
| `Drill.send` | A batch may be all `duplicate` only if it got 503 and was sent again. |
| `EstimateErrorsTest` | A key with a twentieth of the events must mostly be shown on an ordinary day. Among heavy listeners it may be null, which is the cost of [A29](bugs/A29.md). |
| `RegionByRegionTest` | Unchanged: its old limit is a known bug under T3. |

The first edit of the script `first-retention-makes-restore-refuse-days` for [N20](bugs/N20.md) restored first, which removed its trigger: a second reader saw it pass on 2.0.0, which has the bug.
That reader's version keeps the order, and adds `--no-backup` when `abandon-day` is refused. It fails on 2.0.0 and passes now.

## Overloaded reads, and long names

`ReadQueueTest` was written anew for the queue's new interface ([H21](bugs/H21.md)). It has ten nodes where it had one, with the same load and the same demands, but two reads where four showed the order of arrival.

`IngestTest.aReasonNamesNoOptionOfTheParser` sent an event with a long name, which is now sound ([R41](bugs/R41.md)). It sends that name in a look-up, which still refuses it. Neither change has had a second reader.

## Starved groups, full queues and retired pairs

None of these has had a second reader.

| Test | Change |
|---|---|
| `StarvedGroupTest` ([H18](bugs/H18.md)) | **Weaker in one way:** it demanded that the first leader outlasts a sudden silence of five time-outs. That cannot be told from a cut, after which a calm group must fail over at once. It now demands that the first leader to acknowledge a write during the same slowness stays for the same 50 time-outs, confirms a read, and loses nothing. |
| `ReplicationTest.aFullQueueRefusesBatchesButNotSeals` | It failed 13 times in 80 on one busy core, where pauses of the test's own process, such as 0.49 s of garbage collection, outlasted the time-out of 0.4 s and took the lead. It now has a sole member, and the same assertions. A new test has three members commit the same entries. |
| `SoakTest` with two members | It expected every gate to open, but a restarted pair with retired files waits by design ([L16](bugs/L16.md)). Only if it has just rolled that member back, and the other gives exactly that reason, it now empties the member. All later checks are the same. |

## Second readings of the later changes

Models that had not written the changes read them, and ran nothing.

| Test | Verdict |
|---|---|
| `StarvedGroupTest` | **Weaker** as listed, and the old one was wrong. It does not check that the time-outs shrink again. |
| `ReplicationTest`, a full queue | As strict on the queue, and the old one was wrong. The new case of three members tries again until it passes, which is **slightly weaker**. |
| `SoakTest` | As strict on loss, and the old one was wrong. **Weaker** for pairs on going on unasked, and it takes the gate's word. |
| `ReadQueueTest` | Stricter on overload. Its test of order had lost falling ranks, which are back. No test holds that two requests draw different lots. |
| `IngestTest` | As strict; the old case demanded R41. |
| `EstimateErrorsTest` | As strict or stricter. Its cases of regions and sums passed with every estimate null, and now demand values on ordinary days. |
| `Drill.send` | Still **slightly weaker** than in 2.0.0, with reason. |
| `GateTest`, `DamageTest`, `ProposerTest`, `Cli`, `LongReplayIT`, `LedgerMachineTest`, `IdArchiveTest`, `BacklogTest` | As strict or stricter. |
| `WithholdingIT`, `ControllerLeaderTest`, `NodeOrdersIT`, `AuditingTest` | As strict or stricter. |

`Faketime` now deletes what a killed process of the same id has left in shared memory, which had kept two tests' nodes from starting.

`PlannerTest` demanded that `status` still asks for a restore after `give-up`, which was part of [O37](bugs/O37.md). It now demands that exactly the lost shards are on record, and that `status` asks for neither.
A model that had not written it agreed that the old test was wrong, and found the new one stricter.

## Folds, restarts and estimates

A model that had not written the changes read them, and ran nothing.

| Test | Verdict |
|---|---|
| `FaultDuringRestartTest`, the failing node restarts too | **Its workload is narrower,** and the old one was wrong for a passing test: the failing node could by chance hold the only newest entry, which is what is left of [H37](bugs/H37.md). Its wait had grown from 18 to 40 s, and is back. It is stricter on loss. |
| `FoldSoakTest`, for `FoldTest`'s random case | Stricter. It had lost the check that a folded log holds no listener, which is back. |
| `FoldTest`, one cut link | It demands a write and no loss, where the known bug asked for a leader. It waits 40 s for 18, which is **looser on time**. |
| `EstimateErrorsTest` | As strict or stricter. The new cases of a tiny region, and one of a late day, pass if every estimate is null. |
| `EnduranceIT`, `FoundingTest` | Stricter: the first searches all of `nodes/` again, and the second pins the halt's cause. |
| The other changed tests | As strict. |

The same reader agreed to the changes that [N6](bugs/N6.md), [N20](bugs/N20.md) and [H15](bugs/H15.md) made necessary in the finders' scripts. Each keeps its verdict. That of R15 has a narrower trigger, since it gives up the lost days before it exports.

## Power cuts beside other mount namespaces

`FaultsIT.theyHoldThroughPowerLossAndAHungDisk` failed once, in its harness: the volume still gave I/O errors after it was mounted again. A mount namespace that begins while a volume is mounted, as `bench/ordeals` makes one,
keeps the file system that was shut down, and `mount` joins it for the same image. That was repeated by hand. `Volume.remount` now mounts a copy of the image, in which a synced file was present and an unsynced one gone. Faults, timing and checks are unchanged.
A model that had not written the change read it, and found it as strict.

## Moved copies, long rows and key files

Models that had not written the changes read them, and ran nothing.

| Test | Verdict |
|---|---|
| `CounterCluster.agreed` | Stricter. It counted copies that had moved away, which the controller never does, and so `NewShardsTest` failed by chance. |
| `TopicExportIT`, a row that is too large | As strict. It now exports only that track, since its cluster has others. |
| `KeyFileIT` | As strict. It has two more rollups, and expects the refusal's new words ([A71](bugs/A71.md)). |

The control of the finder's script `status-hides-the-node-left-on-1.0.0` upgrades a cluster before its first release, which halts since the fix of [N1](bugs/N1.md). With one release first, both it and the script pass, and a second reader agreed to that change.

`TopicExportIT`'s cases for a topic that has lost records now demand a refusal and unchanged logs, since the repair is gone ([R51](bugs/R51.md)). A model that had not written them found them as strict for such topics, but narrower:
none compared a resumed export of several partitions row by row, had a lost commit as the only damage, or checked the next run after all partitions had lost the same releases. Two new cases do.
They put tracks into the shared cluster before `itStopsIfKafkaComesBackWithoutWhatItHadAcknowledged`, and a row makes Kafka create its deleted topic too early. So that case now exports `track=none`, and has no rows, as before.

A model that had not written that change found it as strict: the steps and the check are the same. The failure was the test's own `createTopics`, which met the topic that Kafka had made for a row.
It hid no loss. With real processes, 30 rows a release and two partitions, an export whose topic was deleted committed nothing to the new one, and failed with the same message after the producer's delivery timeout of two minutes.
That message did leave out that an empty topic needs `--from`. It now says so, and the case checks that too.
The same reader looked for other dependence on order or speed, and found one: a case that waits only 10 s for Kafka could be the first to use transactions, whose log Kafka then has to create. The class now uses them once at its start.
No second reader has checked these two additions.

`ReplicationTest.oneSeededMemberStartsTheGroup` now tells the two members without the seed that they never took part. Unmarked, they are exactly [L106](bugs/L106.md)'s two emptied copies, which must stop the group. Its checks are the same. So it is with the lone member of `FailedReadsTest.aChildsFirstStateOutlastsFailedReads`.
`LedgerServiceTest`'s case for a node that was down when a child was listed expected it to open the child without a mark. Since [H91](bugs/H91.md) it must not open the child at all until its parent is confirmed, and still has no mark.
`ControllerBackupTest.aReplacedFirstNodeIsRefusedFromTheRestoreOn` demanded that the node leave the roster at once, which [S40](bugs/S40.md) had rejected. It now demands that its certificates be retired, and `TotalLossIT` that a holder of the old one is refused.
`MissedDeadlineTest` was the expected failure of [N10](bugs/N10.md). It asked padding alone to hide the difference, which no padding can, and is replaced by `TokenLimitsTest`.
In `names.test.js`, the unlisted region `se` among regions in capitals is now read as `SE`: the test had pinned a case of [G10](bugs/G10.md). In `dashboard.test.js`, bars without estimates now have the legend "Published count, after caps" ([G12](bugs/G12.md)).

## Files, pipes and connectors in 4.0.0

These were checked by [a second reader](#a-second-reading-for-400).

| Test | Change | Why |
|---|---|---|
| `OpenPipeTest.aStrayQuoteCostsOnlyItsLine` | **Narrower:** it gives `--one-line-rows`. | It and the known bug's test asked opposite things of the same bytes ([R6](bugs/R6.md)). The latter moved to `PausedPipeTest`, where it passes and waits for no clock. |
| `MisleadingInputTest.aTypedKeyIsRefusedWhereItIsProbablyMistyped` | Its padded keys moved to `KeyRecordsTest`, and are read. | [G9](bugs/G9.md) |
| `CatalogueTest.aBadCatalogueIsRefusedWithItsCauseAndTheOldOneStays` | The artist that is refused is an object, and no longer an array. | [G4](bugs/G4.md) |
| `ConnectorIT.soIsWhatIsDeletedFromOneThatWasMadeAgainWhileNoMemberRan` | It is no longer expected to fail, and waits until Kafka has dropped the offsets. | That is the case which it is about, and it had reached it by chance ([L103](bugs/L103.md)). |

## With the marks of [G6](bugs/G6.md) and [G8](bugs/G8.md)

The author of the fix wrote this, and [a second reader](#a-second-reading-for-400) checked it.

| Test | Change |
|---|---|
| The simulation's check of P1 | It compared whole rows. `delayed` may change with `delayed_as_of`, so the two are taken out, and `delayed` must be the same for the same release. All other columns are compared as before. |
| `CalibrationTest`, and the ledger tests that use `Fixtures.rules` or count a rollup's rows | They run under estimator version 3, which has no keys for delays, with the same expected values. `AccountantTest` and `LedgerModelTest` cover the new keys. |
| `AccountantTest`, `CapRuleTest` | The sums of the budget include the delays' share. |
| `AuditTest` | The target's events are two minutes late, and the exact shift includes the delays' keys. Its limits are the same. |
| `ReadTest`, `CatalogueTest`, `PeriodsTest` | The expected columns include the new ones. |

Tables and the dashboard now show one figure for each row, so `TerminalRowsTest` was written anew, and the browser tests that read "Published count", `±` or "saturated" now read that figure, its interval and its quality.

## With [version 4 of the estimator](span-estimator.md)

The author of the change wrote this, and [a second reader](#a-second-reading-for-400) checked it.

| Test | Change |
|---|---|
| `EstimateErrorsTest` | It runs under version 4, with no case expected to fail. `aKeyThatAFewBotsLoopIsFlagged` is deleted: no estimator can pass it ([A14](bugs/A14.md)). |
| `EstimatorTest` | Its arithmetic is `HalvesEstimatorTest`, under version 3. Its simulated days are `SimulatedEstimatesTest`, under versions 3 and 4. |
| `HeavyDayTest`, the small catalogue | At its epsilon of 12, **the whole day's useful share must now be 80% to 95%, not 20% to 80%,** since the estimator raised it to 90%. That range only describes the day. The limits on the forecast are the same. A new case at an epsilon of 4 has the old range. |
| `RegionByRegionTest.itErrsByNoMoreThanTwoFifths` | It is no longer expected to fail. |
| `TallyRuleTest`, `NeighboursTest` | They allow for the sixth tier. |

The simulation's disaster `TWO_COPIES_LOST` now counts a node whose archive was damaged earlier among its two victims. A seed had damaged a closed day on one node, unseen, and then emptied the other two, so that all three copies
were gone and `status` rightly asked for a restore. Another did the same to a ledger's snapshot, so the rule holds for any damaged file. The seeds and the checks are the same.

## A second reading for 4.0.0

A model that had written none of it read every change to an existing test, simulated fault and checker from `404420b2` to `e4b4bba4`. No seed was swapped for another.

| Test | Verdict |
|---|---|
| `CalibrationTest` | It had stopped holding the newest rules' noise and thresholds against the independent model. That is **restored**, with the keys' 99.6% of the budget. |
| `OpenPipeTest`, a stray quote | Nothing checked any more that the rows after it are all read without `--one-line-rows`. That is **restored** in `PausedPipeTest`. It stays **weaker** on time: they wait for 4 KiB, where they waited for 5 s. |
| `SimulatedEstimatesTest`, 200 listeners | It had become weaker for version 4, and is **restored**. `EstimatorTest`'s other cases all remain, but those of arithmetic pin only version 3. |
| `ReadWorkTest`, later releases | It had stopped demanding that a top which follows a top skips the earlier spans. That is **restored**: a ranking now also keeps the earlier counts of 32 runners-up. |
| `HeavyDayTest`, the small catalogue | The forecast at an epsilon of 12 was no longer checked. That is **restored**. |
| `aKeyThatAFewBotsLoopIsFlagged` | Deleted. It was expected to fail, so no check is lost, and the README states the limit. The bug was not fixed. |
| `MissedDeadlineTest` | Deleted, and it too was expected to fail. `TokenLimitsTest` checks a calculation from measured times, not the padding. |
| `TWO_COPIES_LOST` | **Narrower,** and changed twice after a seed failed. The old one was wrong, since it demanded recovery from three lost copies. A node stays a preferred victim even once its damage is mended, so fewer survivors have ever been damaged. |
| `Cli`, ten minutes for `replay` | **Looser** than the two of 3.0.0. It guards against a hang, and no test asserts on that time. |
| `ReplicationTest`, `FailedReadsTest`, `LedgerServiceTest` | Narrower or reversed, as the fixes of L106 and H91 require. `MissedSplitTest` demands the stop, and no loss. |
| The simulation's `ModelLeader` | It passes over a member whose disk hangs. The real host was changed for the same case ([H92](bugs/H92.md)), so the model hides nothing. |
| The simulation's check of P1, `ControllerBackupTest`, `TotalLossIT`, `AuditTest`, `AccountantTest`, `CapRuleTest`, `TallyRuleTest`, `EstimateErrorsTest` | As strict or stricter. |
| `TerminalRowsTest`, the browser tests and the rest | As strict, for the new wording, columns and signatures. |

**The queue that runs the tests** was tried on classes that fail in every way that came to mind: in a set-up, a clean-up, an initializer, a nested, repeated or generated test, by a Java `assert`, by running out of memory, by exiting or halting with 0,
and by not being compiled. It reported each. It silently left out classes with other names that Maven runs, such as `FooTests`, of which there were none. It now runs every file that declares a test.
It still leaves out a second top-level class in a file, and no test has one.

## The ledger that judged twice is deleted

| Test | Now |
|---|---|
| The earlier `LedgerMachineTest`: a snapshot that falls behind, splits, archived ids and the disk's floor | `OlderLedgerTest`, with the same workloads and margins. A seed no longer notes its archived ids, so its load is overestimated, and that assertion is gone. |
| `LedgerMachineTest`: rot in an outbox file | `OutboxRotTest`, on the new machine |
| `LedgerMachineTest`: a split prepared in steps, and an event that the parent had no room for; `SplitsTest` | Deleted. No child is built ahead of its split or held in memory for its replica. `OlderLedgerTest` and `JudgingTest` have the splits that remain. |
| `LedgerMachineTest`: three cases of folding, two expected to fail | `LogEraserTest` and `OlderDayTest` erase across a split. Erasing by keys needs no memory; for an older format, `LogEraserTest` expects a refusal. |
| `LoneCopyErasureTest` | `KeyErasureTest`, and `OlderDayTest` for an older format. They wait the usual minute, where two cases waited 15 s. |
| `LoadGuardTest`, `ShortMemoryTest`, `LedgerServiceTest.aLoadThatDoesNotFit…` | `legacy.LoadGuardTest` and `OlderDayTest`. The case of two nodes that give up their common shard is gone, since a preferred leader is never unloaded. |
| `LedgerServiceTest.anUnloadedCopyMakesAMajority…` | `aNodeWithoutMemoryHandsOverItsLead…`, with the same faults |
| `LedgerServiceTest`'s erasures, `EnduranceIT`, `LeaderlessErasureIT` | A listener counts as on disk if its hash is there in plain, or a key of its day is whole. The hash alone is never found any more. |
| `LeaderlessErasureIT` | Waits for `status` to name a lone copy, where it waited for the words of a fold. |
| `LedgerTest` | `VerdictContract`, which runs on both judges. Today's may answer `retry` for a late event if the clock is an hour behind the log, and seals in chunks of their own. The cases of expiring ids, freed tables and the chain's head run only on the older judge. |
| `JudgingOnceSeedsTest` | Deleted, since every seed now runs this ledger. |
| `FixedSecrets` | Also fixes an epoch's tag. Without that, `FixedSecretsIT` failed, and `EstimatesIT` depended on luck. |

## No copy only stores, and none folds

A replica that is restarted with its load put off also has no state, logs entries and votes. It stands in for the storing one below, with the same assertions.

| Test | What became of it |
|---|---|
| `StoringTest` | `PutOffLoadTest`, all three cases |
| `LoadingTest`, `BacklogTest`, `FailedReadsTest`, `SoakTest`, and the rotten survivor of `DamageTest` | The stand-in. `SoakTest` draws the same faults, and has one more restart in those rounds. |
| `DamageTest.damageThatTheStartDidNotRead…` | **One case fewer.** Only a storing copy read its files without loading them. |
| `FileWatchTest`, two cases | The third copy applies the log like the others, and must make the same attempts to mend its files |
| `MembersTest.aLeaderThatIsToldToStore…` | The leader of the stuck move restarts and does not load |
| `SegmentErasureTest.aReplicaThatOnlyStores…` | `aReplicaThatWasLoadingErasesOnceItHasCaughtUp`. `KeyErasureTest` and `OlderDayTest` have erasure without a loaded state or a leader. |
| `KnownLimitsTest.aSecondFaultDoesNotWaitForALoad`, expected to fail | Passes in `LoadingTest`, since the third copy has its state |
| `FoldTest`, `FoldSoakTest` | `OlderFolds` folds a stopped node's files as 3.0.0 did. Every fold has therefore restarted, so the three cases that go on without a third node now declare it dead. New: a log that was not folded wins against two folds. |
| `FoldTest.twoThatKeptRunningPassOverANewerFoldThatCannotCall` | Deleted, since no fold can have kept running |
| `FoldTest.foldsThatRestartGoOnBesideOneThatNobodyCanCall`, expected to fail (H79) | Deleted. No folder of format 4 can get there. **Folders that 3.0.0 left folded still wait until that link is mended.** |
| `SeededTest`; `PlacementReconcilerTest.aLeaderWithAnOldView…` | Deleted with `isSeeded`, which only folding used, and with the storing copy in the view |
| `StoringPlannerTest` | `LeadPlannerTest`: an even start, a dead node, a broken and a left-out copy, and the warning about a failure |
| `FullMemoryTest` | `FullNodesTest` has its moves, for full disks and for counters. `LeadPlannerTest` has a short node giving up leads and getting them back. |
| `MaintenanceTest`, one case; `SourcesTest` | The same waits and ranking, without a storing copy |
| `CapPlannerTest.theCapsAreWhatTheNodesConfiguredMemoryHolds` | Listeners are in memory once, at the size of a slot, within three eighths of the memory |
| `LargeCapsTest.memoryAndDiskAreWhatIsPlannedForThem` | Deleted, since nothing is planned by the older tables. **No test compares `ListenerSize` with real slots;** [the benchmark does](sizing.md). |

## A second reading of those two changes

A model that had written neither held the two tables above against the tests' diffs.

| Test | Finding |
|---|---|
| `KeyErasureTest`, `OlderDayTest` | The wait of 15 s is **restored** in both. |
| `LoneCopyErasureTest.copiesThatErasedApart…` | It had been ported only for an older format's day. It is **restored** in `KeyErasureTest`, which now also looks for a listener in plain before the erasure. |
| `VerdictContract` | It accepted `late` or `retry` from either judge. Each must now give its own answer, and the log's time must not go back. The chain's head is checked on both again. |
| `LargeCapsTest.memoryAndDiskAreWhatIsPlannedForThem` | It was deleted without a note. `PlannedSizeTest` **restores** it for a packed slot. Only benchmarks check the disk, and the plays since a checkpoint. |
| `FoldTest` | It stays **weaker:** no test shows that folders which 3.0.0 left folded wait for a node that cannot be called. |

## The controller's seeds

| Test | Change | Why |
|---|---|---|
| `SaltedNoiseTest.aValueTakesLittleMoreWorkOnADayOfManySalts` (R29, expected to fail) | Replaced by `SaltsUnderFaultsTest` | It asked for cheap values under 1,440 salts, which would change published bits. The fix is that changes of leaders make no salts. |
| `ProposerTest`, two tests of a leader's tag | Replaced by `SaltGuardTest`'s tests of a rollback and of images of memory | Leaders draw no tags. |
| `ControllerLeaderTest` | Its set-up sends one more report, and its counters report the seed | A new cluster draws a seed before it agrees on a minute. No assertion changed. |

## Rollups from the catalogue

| Test | Change | Why |
|---|---|---|
| `OfflineIT.aStrayEventLeavesNoTraceOfItsDay` | Every day has known keys, where the first had none. | `replay` now stores the catalogue before the first day's plan is frozen. |
| `ScopeTest`, the names of a scope | The message also lists `album_id` and `artist_id`. | They are new columns. |

## With [the ladder of thresholds](listing-by-posterior.md)

The fault checker's `PossiblyKnownKeys` now lets a known key that was not listed the day before be listed from 8.16 standard deviations on, where it demanded 10. That is the product's new lowest threshold for such a key.
It does not work out the day's own height, which `ListingLadderIT` checks.

## Three tests that raced on a busy machine

| Test | Change | Why |
|---|---|---|
| `LedgerServiceTest.anExpiredDaysRowsLeaveTheSnapshot` | One more minute ends after the retention has passed. | No second snapshot can be taken at one entry, so the ledger asks again each minute. The test's clock stood still. |
| `LedgerServiceTest.capsIdsAndTheChainSurviveASplitAMoveAndARescue` | The first two events may be `duplicate`. | It once saw none `counted`, most likely since its helper resends when the lead moves. The rows must still add up to 2. |
| `SharedFilesTest.theOnlyCopyOutlivesItsDeletionUnderARunningNode` | The folder is moved away before it is emptied. | The node put the file back in mid-deletion, which failed the deletion. |

## A first day of 240 unpaced points

These tests pinned the former first day, which had 120 paced points that never rose.

| Test | Now |
|---|---|
| `SelfSetCapsIT`, the replay | It asked that 4% of the first evening count, and 30% of the second. It now asks that nobody be thinned until the points are gone, and that all of the second evening count. |
| `SelfSetCapsIT`, the cluster; `PreferredKeysIT` | 900 and 300 plays a listener in place of 600 and 100, since twice the points must still refuse much |
| `AdviceTest.selfSetCapsAreShown…` | A heavy first day refuses 5 to 35% of the events, not over 85%. |
| `CapChooserTest` and `CapPlannerTest`, two cases each | Caps that stay are compared by their limits, since a day's caps now also say whether they are paced |
| `CapChooserTest.aHintServes…` | A hint of 3,000 events gives 15,000 to 24,000 points, not 6,000 to 15,000 |

## Smaller changes that came with the ledger's store and admission

| Test | Change |
|---|---|
| `LedgerMachineTest.fillAndSnapshot` | It also waits for the log to be cut. |
| `SlotTest` | Two checks went with `Slot.ids()`. |
| `ModelLedger` | A listener becomes heavy by plays, as in the product. |
| `PeerCapacityTest` | A follower's backlog now slows the intake, where it stopped it. |
| `PlacementReconcilerTest` | The cold copy's case asks `canRelieve`. |

## With the counters' journal

| Test | Change |
|---|---|
| `LedgerServiceTest.anExpiredDaysRowsLeaveTheSnapshot` | It waits for the trim before its last seal. On a busy machine the erasure's snapshot could take that seal while the rows were still there, and the test made no later one. |
| `OutboxTest`, `FeedServerTest` | They call `vouch()` after `linkInto`, which no longer waits for the disk. |

## Changes that came with merged releases

| Test | Change |
|---|---|
| `ReadTest.rankingsAndDownloadsWaitForADeadlineToo` | Each request asks for another minute. A repeated ranking no longer reaches the counters, and has no deadline. |
| `ScopeTest.addRivals` | It starts a new node first. It changes published counts, which the old node would have kept, so the comparison would have passed emptily. |
| `ReadPaceTest` | The same waits now follow from reads that are each charged the most. A second case has cheap reads. |

## Successors

| Test | Change | Why |
|---|---|---|
| `FullNodesTest`, `LeadPlannerTest` | **Stricter.** Relief must leave no problem in `status`. Added nodes and a repair's headroom are checked for memory too. New: relief in the first round, no change for copies that are starting, and even leads after growth. | They were weaker than `FullMemoryTest` and `StoringPlannerTest`. The last check failed, and `LeadPlanner.passAlong` mends that. |
| `FoldTest` | **Stricter.** H79's expected failure is back. Another case checks that the folds name the node that they cannot call, and lose nothing once it answers. | It was deleted while the wait remained. |
| `LeadPlannerTest.theSurvivorsShare…` | One survivor now loses memory after the death. The helper's unusable memory is a 32nd, not an eighth. | Successors share the leads evenly, so the death alone makes nobody short, which it now also asserts. |
| `SlotMemoryTest.leadersThatDoNotFit…` | The last leader bears the shortage, where all shared it | [The design changed](successors.md). |
| `LedgerMachineTest.followersStayWarm…` | It watches the second node instead of the third, and demands that the third is cold | The same |

## Sign-on and large reads

| Test | Change | Why |
|---|---|---|
| `LargeReadIT.sum` | It waits for the answer, where it gave up after two minutes. | It tests the heap, and failed on a machine at a load of 150. The read builds 200,000 estimators, which is slow and has not been made faster. |
| `ProposalTest` | Before it first passed, its points went from 16 to 32, and the expected proposal from 64 to 130. | It had forgotten that a duet is charged for both artists. |
| `PathArgumentsTest` | It names `admin config apply` as a command that refuses an address, in place of `admin backup`. | Backups now take one. |
| `WrongClockIT.clocksThatAreWrong…` | It allows `duplicate`, but only for 200 or more of a request's 3,000 events. | It failed when about a tenth came back so, 3 s after a restart. That is read as one shard's part being forwarded again at a change of leader; the logs do not show leads. Fewer duplicates still fail it, and so many false ones would fail its check of the count. |
| The dashboard's `browser.js` | Console lines on a sign-on provider's own pages fail no test. | Keycloak's fonts cause a browser's notice. |

## With exact charges as the default, and prices

| Test | Change |
|---|---|
| `CapChooserTest`, `CapPlannerTest` | Caps that stay are compared whole again: still self-set, not paced, and not allowed to rise. |
| `AdviceTest.selfSetCapsAreShown…` | Each column must also have its own caps, so swapped forecasts fail. |
| `OfflineIT` | A replay without a catalogue must have a first day without known keys. |
| `PossiblyKnownKeys`, `JudgeTest` | The checker demands 10 deviations again, unless that day's plan states fewer for the main key. |
| `EstimateErrorsTest.aKeyThatAFewBotsLoopIsFlagged` | It is back, as A14's expected failure. |
| `SimulatedDay` | It keeps each repeated key's minutes, so the estimates' tests run under exact charges. Their draws and limits stay. |
| `ParametersTest`, `SettingsTomlTest`, `ChargesTest` | They name the new default and setting. |
| `PreferredKeysIT`, and three cases of `PreferredKeysTest` | Deleted with the choosing of preferred keys. `PricesIT` takes the first one's place. `StoredFormatsIT` reads a day that 3.0.0 published with preferred keys, and goes on with it. |
| Other tests of preferred keys | They take a fixed filter. |
| `profile.test.js`, albums aligned by their times | It expected 790 for the older album: its first 48 hours, beside 25 of the newer one. That was [the bug](bugs/misleading-answers.md). It now expects 700, and 25 hours in both captions. |
| `questions.test.js`, a rollup's own caps | It follows the budget card's new sentence, with the same two numbers. |

## Two first leads

`FoundingTest` expects three large machines to start with 6 ledger shards, not 9, since [the rule changed](large-machines.md#what-each-change-gained).

## The last reading for 4.0.0

A model that had written none of them read every change to an existing test since `cebf5b49`. No test was deleted, and no seed or time limit changed.

| Test | Verdict |
|---|---|
| `ChartsTest`, `awaitMerge` | As strict. Its ranking of groups could itself start the merge, so the two older cases no longer show that plain rankings do. The new case shows that, and depends on no timing: only eight rankings pass a merge, and it asks more. |
| `FoundingTest` | As strict: an exact number, under the new rule. |
| `WrongClockIT` | **Looser** on verdicts, and the old demand was wrong, since a part that is forwarded again rightly comes back as `duplicate`. A duplicate enters the expected count, so false ones still fail it. |
| `PaperCluster` | Stricter: every change that a test commits must now keep the controller's invariants. |
| `PlacementReconcilerTest` | As strict. The older cases pass a view of age zero, which is what they assumed. |
| `BacklogsTest`, `EventReaderFuzzTest` | Stricter. |
| `CountingBacklogTest` | As strict for several ledgers. One ledger's short round now ends its backlog by design, and a case holds that. |
| `ReadPaceTest`, `TurnsTest` | As strict: the waits are still exact, for the shorter burst. H112's case now demands 3.5 to 4 s, where it demanded over 3. |
| The dashboard's `profile.test.js` | As strict. It expects 700 plays for 790, since compared albums now cover the same hours. |
| `CatalogueRollupsIT` | As strict, though an hourly rollup now stands for one without kept shares. |
| The rest | New cases, paths, wording and signatures. |

The same reader checked the tests that earlier readings had found weaker.

| Test | Now |
|---|---|
| `CapChooserTest` | Mended: caps that stay are compared whole. The hint's range moved with the first day, and is as wide as it was. |
| `AdviceTest` | Mended: the two columns' ranges are the same, but their caps tell them apart. |
| `OfflineIT` | Mended: one replay must have known keys on every day, and another on none. |
| `PossiblyKnownKeys` | Mended: 10 deviations, unless the day's plan states fewer for the main key. It takes the plan's word, which `ListingLadderIT` checks. |
| `FoldTest` | Mended: H79's expected failure is back. Its random case is `FoldSoakTest`. |
| `SlotTest` | As strict. The two lost checks read a counter that no longer exists. Ids must still all be found, with under 0.5% of false hits. |
| `FullNodesTest`, `LeadPlannerTest` | Mended: each case of `FullMemoryTest` and `StoringPlannerTest` has a counterpart, except those about a copy that only stores. |

**Privacy.** The same reader followed the inputs of each change in `privacy`. None touches the noise, the charging of events or the proof. The ladder of thresholds gets its refused share from the day before's published tallies, through the look-ups that any analyst has.
A daily rollup's estimate is a function of its published count, the published tallies and a table in the day's plan, which neither the caps nor the noise read. That table comes from `plan`, whose output on real events is not private, and the manual says so.
The look-ups for prices now skip the keys that were listed, which the published rows tell.

## Pacing bursts and reads

| Test | Change |
|---|---|
| `BacklogsTest` | G15's case is no longer expected to fail, and now wants the highest pressure at 8 s, not just some. |
| `CountingBacklogTest` | A round names its ledger. The short rounds between the full ones are another ledger's, and the assertions are as before. The same ledger's short round now ends a backlog, which a new case holds. |
| `ReadPaceTest` | The burst is 40 ms, not 400, so two cases reach the same waits after 180 and 1,800 fewer reads. H112's case asked that large reads delay every read. It moved to `TurnsTest`, where they delay only large ones, by at least as much. |
| `EventReaderFuzzTest` | A nested member no longer forces a line through Jackson, so an escaped name does. The case now also checks that the scanner takes the undamaged line. |

## Since 4.0.0

Two models that had written none of it read each change to an existing test. They ran none of these tests.

| Test | Change | Verdict |
|---|---|---|
| CalendarTest | Refuses an earlier end and other digests, not a later end | The old one demanded L212 |
| ConnectorIT | A new `--where` group inherits no offsets | The old one demanded L320; costs a reread after 2.0.0 |
| ScopeTest, ChangingCatalogueIT | Rows that events named are hidden; 404 became the label's own exact count | The first demanded S230; the second is as strict (ACC3) |
| profile.test.js | Hour 3 became 2, in two zones; an error moved | The old hour was a bug; otherwise stricter |
| PausedPipeTest | A failure replaces the guess; pauses are 10 s, not endless | The guess demanded R6. Weaker: a valid cell of row-like lines need no longer outlast any pause |
| CatalogueRollupsIT | 4,000 more events | Assertions as strict. It avoids a chance failure; a small day can still lose its estimate |
| CatalogueRollupsIT | Upper end 665 became 4,800 | As exact; a cost of A233 |
| RememberedHorizonTest | Steps of 1 s, not 1 minute | Same deadline. A pause no longer counts in full, so it delays erasure |
| JoinIT, WithholdingIT, ObjectStoreIT, FullDiskTest, VerdictsTest | More assertions; `--resume`, `take-over-store`, versions | As strict or stricter |
| NoisyClusterIT, staged rosters | Format and level 5 | As strict |
| VerdictJudge, Scenario | Lateness at the time; a fault with its own seeds | The same unless lateness is raised; old seeds draw the same faults |
| LookUpTiming | Repeats a read after 429 | More lenient, and unbounded; the repeats are timed, so acceptable |
| The rest | Signatures, helpers | No assertion changed |
| Four store scripts | Add `take-over-store` | Sound, with the same verdicts. Without that step `recover` and `token revoke` succeed, and a second rollback revives the token despite the restore |
| H339's script | Said to be wrong | Right by CLI10 as written. R6's fix withdrew that clause: a changed promise. The new failure after 30 s was not confirmed by a run |
| LedgerMachineTest | Split into a planned and an unplanned day | The old one raced L202's wait of a minute. The erasure's condition stays |
| SlowFollowersTest | A stalled follower may set the pace for 22 s, not 8 | Looser. The old bound took a fitful disk for a stalled one (H362) |
| CsvDumpsTest | A habit of trailing separators ends after 20 narrower rows, not one | Looser. The old rule lost sound rows (L390), but a shifted row can now count until the habit ends |
| BookmarksTest | The limit is filled with readers, not partitions | The old one demanded L396 |
| DataFolderTest, LocalCluster | The newest format plus one; one node's API | As strict |
| kafka-commits-early.patch | Moved to `Positions` | Equivalent by reading |

## From 8aefc261 to d3ecaae4

A model that had written none of it read each change to a test, a scenario, the checker and the planted bugs. It ran nothing. Another model wrote and ran the remedies, which have had no reading of their own.

| Test | Change | Verdict | Remedy |
|---|---|---|---|
| RandomCataloguesIT, Truth | More uploads, rollups of listeners, units and a report. Null is excused where such a rollup lacks a day | Mostly stricter, but **looser** on null. The excuse also covers `count`, and the manual allows it only for a change | **Not applied.** Without the excuse both seeds fail: a series has a null `count` for such a day |
| RandomReads | Movers of a pair in two units ask for one key; a pair's sum may mix units | Narrower. No figure of such movers is checked. The mixed sum fits the manual's rule for the header | Applied with the fix of A575: such movers must be exact, and no sum may mix units |
| VerdictJudge, Spending, JudgeTest | One bound of 0.03% plus three standard deviations replaces 1 to 6%, a margin of 5% and a bound for each listener | Far stricter in total. **Looser** for one listener, who may now bear the whole allowance; that bound was not wrong. A short run at the promised rate can fail by the secret's luck, at worst about 4 in 100 | Applied: a Poisson tail of one in a million, and one in a billion for each listener. The total is looser for it: JudgeTest allows 6 of 200 events, not 2, and 74 of 100,000, where 60 failed |
| SavepointsTest (L29), StoreUpgradeTest (O421, O422) | No longer expected failures. They call `CutOffEnds` and `keepFolder` themselves | More assertions, but **narrower**: they pass if `ControllerLeader` never makes those calls | Applied: two cases in ControllerLeaderTest, which fail without those calls |
| LaggingCopiesTest (H253) | Expected failure deleted for RoundTripsTest | The old one asked the controller, which may be the slow node itself. The new one is **weak**: any election passes it, also one caused by a busy machine | Not among these remedies |
| ClosedDayTest (L55) | Expected failure deleted for ReturningNodesIT | Asks for less, since the operator must confirm. The old one was wrong: it would readmit a revoked node. The new one reads the day back | None |
| PeerNetworkTest (S226) | Expected failure replaced; the client's `ca.pem` names the retirement | Asks for less. The old one was wrong: only the impostor knew of the retirement | None |
| The ledger's PlantedBugsTest | Each bug needs its own complaint, in any of 30 seeds | Stricter in four cases. Slightly **looser** in two, where the first complaint had to match | Applied: in those two it must be the first |
| AskTest, ProposalTest | Three cases run at epsilon 1e7. Deviations of 0.04 and 0 became 0.06 and 0.05; one row became three | As exact. The old ones demanded N221. AskTest's case of the watch list now draws secret noise, and by calculation fails about once in 30,000 runs | Applied: AskTest seeds the noise |
| LargeReadIT | Sums have two minutes again | Stricter, but **depends on the machine's load**, and has failed so before. A bound on the node's CPU time would not; TurnsTest covers the rests | Applied: two minutes of CPU time, and ten against a hang |
| FoldTest | A write within 60 election time-outs, not 40 s | Stricter, but **depends on the machine's speed**: that is 18 real seconds, and one try can take 5 | Applied: a time-out of 1 s, so 60 s |
| CrowdedNodeIT (H251) | No longer an expected failure; each slow reader must get every row | Stricter, but **depends on the machine's speed**: a first line has 20 s, and any heartbeat fails it | Applied: heartbeats are ignored. The first row still has 20 s |
| CrowdedNodeIT (O262) | Waits for a failed scrub and for healing, not a minute | Stricter. It can no longer pass without a scrub | None |
| MaintenanceTest, PaperCluster | Nodes report the full disk first; reports are dated; the reason names no ledger | As strict. The old case never told the controller of the full disk | None |
| CatalogueTest, KnownKeysIT, GroupedTopsTest | A ranked group has all its tracks | Stricter. The first two demanded A237 | None |
| LedgerServiceTest, BareLedgers, WritingOffTest, SaltsUnderFaultsTest, LookUpTiming | One seal; a first offer counts; the refusal's own words; five nodes again; no repeat after 429 | Stricter | None |
| The checker's waits; FaultsIT, OrdealsIT, UpgradeIT, `bench/network-faults` | A missed wait fails a run unless `--untimed`, which these four give | The command is stricter and the tests as strict. No test of a cluster enforces the waits | None |
| ReleaseJudge, Fate, Trial, WatchedNodeTest | Each day's plan and lateness; more tries for a failure's text; more cases | As strict or stricter | None |
| The checker's faults | Four new ones, so seeds draw other faults | Stricter. `SLOW_NODE` is taken for a disk fault, which needlessly excuses lost totals | Applied: it spares the disks |
| Planted `acknowledge-before-commit`, `acknowledge-before-sync`, `rollback-unnoticed` | The first two spare the controller, and the second drops its sync every 5 s. The third also disables the check for copied files | Coarser bugs, so easier to catch. The old ones were missed. The complaints are as strict or stricter | None |
| The other planted bugs, PlantedBugsIT | Rows are dropped elsewhere; other settings; a named test or the simulation must catch each | Stricter. Any failure of the named test counts, and the checker itself is not tried | None |
| DownloadTest | A limit of 60 s | As strict. It guards against a hang | None |
| StoreOrdersTest, ObjectStoreIT, BackupFolderIT, own-rollups.test.js, TracksBesideRollupsIT, KeyJudgeTest | The cut-off end, `rehearsal`, an empty audit log and other set-up | As strict or stricter | None |
| StaleNode, Scenario, LastCopyTest | A second jump; new faults on new seeds | Stricter. Old seeds draw the same faults | None |
| JoinIT, WithdrawalIT, CostTest, CsvDumpsTest, DeletedReplicaTest, DelegateAuthorityTest, and the cases of A378, H261, N221 and N424 | `@KnownBug` removed | Stricter. The assertions stay | None |
| The rest | Signatures, helpers and more cases. JoinedFolderTest is now FormerMembersTest | As strict or stricter | None |

These are the loosened tests that [T271](bugs/T271.md) did not put back.

| Test | Change | Verdict | Remedy |
|---|---|---|---|
| SharedFilesTest | The folder is moved, then deleted | The reason holds. As strict | None |
| PeerCapacityTest | A backlog slows a shard, and does not stop it | The reason holds. The new design's values are exact | None |
| SlotMemoryTest | The last leader bears the shortage | The reason holds. The total is still exact | None |
| WrongClockIT | No duplicates, or at least 200 | The reason holds, since a part may be forwarded twice. So many false ones fail its count | None |
| ShippedNodesIT | A first send may have any number of duplicates | The old one was wrong, but this is **looser than needed**. A few false duplicates hide in the noise. It could demand none or a whole part's, as WrongClockIT does | Applied: none, or at least the 64 of a client's smallest window |
| `TWO_COPIES_LOST` | Damaged nodes are among the victims | The reason holds: three lost copies are beyond the promise. **Narrower than needed**, since a node stays a preferred victim after its damage is mended | Applied: only until the damaged file is deleted or set aside |
| `replay` | Ten minutes, not two | The reason holds. No test asserts on that time | None |
| EstimateErrorsTest | Its draws are not held out, and some cases pass if all is null | The reason holds: the draws are seeded, null is allowed there, and ordinary days must show values. It guards against regressions and proves no coverage. The 252 fresh draws are from before estimator 5 | None |
| `bench/run day` | Releases may lag 12 minutes, not 4 | The reason holds. It sets the pace, the lag is reported, and the manual says so | None |
| The Kafka benchmark | Its producer waits | The reason holds. Every event must still count, and the rate is of committed records | None |

## For 6.0.0

A model that had written none of it read the changes from `be3492ed` to `2bf76ef2` in 127 files of tests, the simulation, the fault checker, the Kafka benchmark and the test queue. It ran nothing.
96 files were as strict or stricter. 28 were looser with a sound reason, in 15 changes. 3 were looser without one, in 4 changes, all since put right. No seed was swapped, and no test was newly disabled or marked as a known bug.
The planted bugs are unchanged, and their patches still apply. The queue runs every linter and test that it ran before, and a failure, a hang or a missing outcome fails it.

[A later reader](#the-last-reading-for-600) found these remedies in place:

| Test | How it had become looser | What holds now |
|---|---|---|
| The simulation's `Workload` | Old events were at most 90 minutes old, though the default accepts a whole day's. So hardly any was refused | Their age goes up to 1.5 times the lateness that holds at that time |
| ObjectStoreIT, `theMorningOutlives…` and `aStoreThatIsOneReleaseBehind…` | The minute that the store misses had 100 events | It has 1,500 again |
| ObjectStoreIT, `oldDaysLeave…` | The remnant's end was awaited for two minutes | No version may be left at once, and only the marker is awaited |
| `TestQueue` | A run in which nothing passed did not fail | A test must pass besides the linters |

Looser with a sound reason:

| Test | Change | Reason, and what is left open |
|---|---|---|
| `ConnectorTrial` | Duplicates may make up for events that were not counted | A lost answer's resend is a duplicate. If any does, the published counts must now hold all events, within their noise |
| PricesIT, PricesTest | The mean price may reach 2, not 1.3. An estimate's least reach is rounded down | Prices are stronger, and the reach is whole. PricesIT's floor has since risen to 1.31, which the old prices miss |
| RecoverIT | After a restore, the challenge is refused, and no proof is tried | Proofs answer a challenge. One from before the restore is now tried after it again, and gets 401 |
| BacklogsTest | It tests a pressure, not the decision to seek relief | Relief now comes later. ThrottleTest now holds the threshold between 1.55 and 1.65 |
| KnownKeysTest, now LookUpsTest | 1,000 listed keys, which no longer fill the limit | The limit is 2 million. **Still narrower:** it would pass if listed keys used the limit up |
| UpgradeTest, OrderEnvelopeTest, BookmarksTest, CapPlannerTest, HorizonTest | The cases of level 4 are deleted | So is the rolling upgrade from 4.0.0. With them went the only direct check that a raised lateness enters the view; the simulation's `StaleNode` still needs it |
| StoreUpgradeTest, ControllerLeaderTest | An upgrade on an abandoned day needs `take-over-store`. The advice to finalize is gone | Keeping the folder caused [H560](bugs/H560.md) |
| ObjectStoreIT, `aSilentStore…` | A silent store withholds releases | [Marks come before releases](marks-before-releases.md). Stricter on privacy |
| `ObjectStore`, `Drill` | The store is written twice before a test. Nodes get `-Xmn80m` | SeaweedFS stalls its second write. The manual asks for that option with so small a heap, and the heap is the same |
| RetentionTest, ControllerBackupTest, PlannerTest | 20 s pass before `abandon-day` | The order waits now, and WritingOffTest demands that |
| CatalogueRollupsIT, ChangingCatalogueIT, ReportOfRollupsIT, `Truth` | A label is due no row of a rollup without `label`, and no figure of its listeners | S230. Such rows are now forbidden |
| CsvDumpsTest, MisleadingInputTest, OpenPipeTest | Spare separators need an option, and a key of `2.0` is refused | A326. Stricter on split rows |
| WatchesIT | An interval of 1 to 2, not a count of 1 | [A235](bugs/A235.md) shows that 1 is impossible. It was an expected failure |
| RecipesIT | The skip rate is withheld | The old interval was A911. SkipRateIT has one that is shown |
| The queue's `Job` | A job has at least 45 minutes, not 40, and so has each file of browser tests | Each Java test now has a deadline of its own, from 15 minutes |

Not read: new test files, apart from a few replacements' single cases; the benchmarks of accuracy and of the lone counter; the queue's `Cost`, `Costs` and recorded times; and most of the product's changes, so their being deliberate is the authors' word. SkipRateIT and RatioTest are among the unread.

## The last reading for 6.0.0

Another model that had written none of it read the changes from `2bf76ef2` to `18130656` in existing tests, the simulation, the benchmarks' checks and `fixtures`. It also read six mended [bug scripts](bug-scripts-6.md),
and the fault checker's changed rules. It ran nothing. No seed was swapped, and no passing test was disabled or marked as a known bug. Two new cases are known bugs: A910 and L1075.
Of the remedies above, that for LookUpsTest is not applied.

One change was looser without a reason, and was taken back. The fault checker had excused acknowledgements that arrived after `abandon-day` had returned, if their request was sent before.
That would have hidden [L1030](bugs/L1030.md), which is mended in the product.

These are looser with a sound reason. The other changes are as strict or stricter.

| Test | Change | Reason, and what is left open |
|---|---|---|
| PostgresIT | Epsilon is 200, not 20. The exact comparisons are the same | In a model of its day, noise withheld the ratio in 247 of 2,000 draws, with or without the new rule for dry spells. The real test failed in two runs of three, which that rate makes unlikely (4%), and those failures were not traced. With less noise, a small error in the SQL's variances is more easily rounded away |
| TablesTest | Looked-up rows are read from `label_daily`, with `DISTINCT` | Readers have no right on `label_rows` any more. **Narrower:** this case no longer sees a row that was stored twice |
| The simulation's `Cluster.settle` | It accepts the problem "the day was abandoned" | [H1160](bugs/H1160.md) added it. **Looser than needed:** it is accepted in any history. ControllerLeaderTest demands its absence before the order and after midnight |
| CommitReasonsTest | The set-up also calls `keepUp` | Without topic ids, that repeats a lost first commit. The steps and the rule with ids are the same |
| ReferencePagesTest | It compares no options, metric types or remedies | The pages no longer hold them |
| Three scripts with a store that is down or full | They give `skip-store-check`, or let the store take only marks | A release waits for its mark. One now compares 200 rows, which is stricter |
| `labels-risers-refused-after-new-album` | Its rollup has `label` too | S230. It now demands both changes |
| `storing-leader-keeps-lead-during-move` | It goes on when `status` says that the ledgers do not fit, not at a low figure of spare memory | The storing role is gone. **It shows less:** nobody saw this trigger bring out the old bug |
| The fault checker, on stores | A release during a store's outage is flagged only while every node runs 6.0.0 | 5.0.0 does not promise to wait. A mixed cluster with a new leader goes unchecked |
| The fault checker, on upgrades | Faults last 10 s at most, not 18 | It had passed with 18 on an earlier commit, and took too long |
| The fault checker, on values | An "at least" row's lower end is never negative. A listener's wrong refusals count only up to the points left | `get` shows the same, and each event takes a point. Above 1,000 points such refusals were not flagged at all before |

**The product.** The same reader went through the changes from `8f465eeb` to `18130656` in the client, the server, the estimators and the commands, with their SQL. It looked for losses, wrong answers, leaks, hangs,
and anything that 5.0.0 or a released client would refuse. This is a model's reading of a diff, not an expert's audit.

- **One fault, mended.** The fix of [S1070](bugs/S1070.md) had taken row security off the export's tables. An ordinary `GRANT SELECT ON ALL TABLES` would then have shown a label every row and the embargoed records. It is on again, and `TablesTest.aGrantOfAllTablesGivesNoRow` holds that.
- **The upgrade.** Suspensions, the greeting's run and imports wait for `finalize`. The rule for dry spells is in version 6 of the estimator. The order that retires join secrets again is one that 5.0.0 knows.
- **The proof** says that an imported day is closed once. After a rollback that rests on the store's mark, so without a store it has the limit that releases have.
- **Left as it is.** By reading, a Java client that is given both a node's own URL and a proxy's drops its connections whenever a route comes from the other kind. That costs retries, and no event.

Not read: new test files, and of the fault checker anything but the changed rules. For its rule on upgrades and its lengths of faults, the earlier passes are the author's word.
