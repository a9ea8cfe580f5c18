# T271: tests were loosened after they had failed

**Found by** a model that read the history of 4.0.0. No second reading of these changes was on record.

**Cause.** Most had failed on an overloaded machine, and asking less was quicker than removing the race.

| Test | Now |
|---|---|
| `LargeReadIT` | Its limit of two minutes is back. |
| `FoldTest`, one cut link | The write must come within 60 election time-outs again. |
| `SaltsUnderFaultsTest` | The case of five nodes and eight stops is back, beside its successor. |
| `LedgerServiceTest`, an expired day | One seal must do again. It comes after the trim, which removes the race. |
| `LedgerServiceTest`, a split | A first offer that is judged must be `counted`. Only a resend may be `duplicate`. |
| The ledger's `PlantedBugsTest`, `WritingOffTest` | Each demands its own complaint, where any would do. |

All pass, so none had hidden a bug. These stay as they are:

| Test | Why |
|---|---|
| `SharedFilesTest` | The whole folder still goes. Only the test's own deletion had failed. |
| `PeerCapacityTest`, `SlotMemoryTest` | The old ones pinned designs that are gone. |
| `WrongClockIT`, `ShippedNodesIT`, `TWO_COPIES_LOST` | [Second readings](../changed-tests.md) found the old demands wrong. |
| Ten minutes for `replay` | It guards against a hang. Two would measure the machine. |
| `EstimateErrorsTest` | On twelve fresh draws, 2 of 95 cases failed, both [known to fail by chance](../span-estimator.md#fresh-draws). Some checks of small audiences still pass with every estimate null. |
| The pace of `bench/run day`, and the producer of the Kafka benchmark | They set a load and pass no verdict. The manual states both. |
