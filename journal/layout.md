# Modules, packages and names

## The problem

`config` and `cluster` had become drawers, the parsers lived inside the server although `send` and `replay` use them without one,
and the rows between ledgers and counters were filed under the ledger. Many classes had figures of speech for names (`Tenure`,
`Steward`, `Inquest`), which a newcomer had to open to understand.

## What moved

| From | To |
|---|---|
| The parsers of `server.ingest`, and `server.read.format` | The module `formats` |
| Links, frames and calls in `wire` | `rpc` |
| `ledger.feed`, `ledger.outbox` | `shuffle` |
| `config` | `settings`, `identity` |
| `cluster` | `view`, `admin` |
| `controller` | `control` |

Older entries of this journal use the old names.

| Was | Is |
|---|---|
| `controller.Tenure` | `ControllerLeader` |
| `ledger.leader.Stamina` | `LeaderFitness` |
| `controller.Inquest` | `SurvivorCheck` |
| `ledger.leader.Steward` | `PlacementReconciler` |
| `controller.Census` | `NodeReports` |
| `ledger.Keeper` | `LedgerReplicas` |
| `counter.Caretaker` | `ArchiveMaintenance` |
| `ledger.Room` | `PeerCapacity` |
| `ledger.state.Book` | `CompiledDayRules` |
| `raft.Arrears` | `UnappliedBytes` |
| `raft.LogSocket` | `RatisLogInjector` |
| `store.Sealing` | `AuthenticatedStream` |
| `http.Lane` | `RequestClass` |
| `counter.Lanes` | `ShardWorkers` |
| `ingest.Tally` | `VerdictsBySource` |
| `counter.Lull` | `ReleasePause` |
| `counter.Saver` | `Checkpointer` |
| `read.Catalogue` | `KeyListBody` |
| `ledger.feed.Rhythm` | `PollSchedule` |
| `ledger.Halves` | `SplitCopier` |

## What did not

The plan had `protocol` and `rpc` as modules of their own. A producer installs the client as one jar that needs nothing else, and three
jars, or a shaded one, would have cost users a step for no gain. So they are packages of that jar. `wire` keeps its name, because
programs import `hushcount.wire.Verdicts`.

`LedgerService`, `ControllerLeader`, `ControllerLink`, `Supervisor`, `IngestService` and `PeerFeed` still have several jobs each. Pushed
rows and cells will replace much of them, so they were left.

## Dividing the large packages

`control` had 81 files, `raft` 68 and `read` 47, each in one flat package. They were divided by idea in one step, by a throwaway program on javac's syntax trees that moved the files, added the
imports and made public only what another package uses. About 25 members are public only for tests in another package. A dozen references ran against the layers, and each had a small cure:

| Reference | Cure |
|---|---|
| A replica's standing named `Gate.State` | `GateState` stands alone |
| The log took all of `ReplicaParts` | It takes its files, its tuning and a pool |
| The reports' inbox named `Protocol.Heartbeat` | `Heartbeat` lies with the reports |
| The planner asked `Calendar` whether counting had resumed | `ControllerState` answers |
| Five constants lay above their users | They moved down |

`ArchitectureTest` now refuses any cycle among the server's packages. A rule that selects classes by a pattern on their package goes on passing when they move, since other classes still match it:
the one that keeps clocks out of the controller's state machines had to be mended by hand.

`privacy` had grown to 49 files. The judging of events moved to `privacy.admission`, and the choices that follow from earlier releases to `privacy.adaptive`. That cost 46 members and two classes
their package-private access. `client` (38 files) and `cli.plan` (40) stay whole: nearly all of the client's classes are hidden from its users only because they share its package.

## A day's states

A day has one record, `Day`, whose `State` names where it stands and lists every transition. The state is derived from the stored components, so no format changed.
The plan was to fold the holds into that record too. They stay in `Progress`, because a hold stops all open days at once, and two of them exist before any day has a plan.
The days that were lost or never recorded stay in `Schedule`, since they have no plan and so no record.

## Which helper to use

| To | Use |
|---|---|
| Call another node | `Peers`, with a number from `PeerMethod` |
| Read a clock, wait with a time limit, or draw a random number | `Environment` |
| Start a thread | `Environment`, with an `Urgency` if a release or a verdict waits for it |
| Write a small file, or a snapshot's | `AtomicFile`, `ChecksummedOutput` |
| Write much that is seldom read, as logs and outboxes do | `DirectOutput`, which bypasses the page cache |
| Write what look-ups read | `SectionWriter`, which goes through the page cache |
| Keep a table off the heap | Pages from `counter.file.Pages`, or one region as in `ledger.slot`. `MemoryShares` has the limits. |
