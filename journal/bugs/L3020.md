# L3020: a rehearsal's connector takes records from the live cluster

**Found by** a model that tested the clients and connectors, and had not written them.

**Promise.** The default consumer group is made so that "each cluster and filter reads the whole topic", and "no record is skipped" (`reference/kafka.md`). `guides/backups.md` asks only that a trial is kept from the live nodes, and gets its events from clients of 6.0.0 or later.

**Steps.**

1. `init` one node with epsilon 1e7 and a test clock at 23:57, and copy the folder. Start the original, `admin begin`, move the clock to 23:58, and `admin backup`.
2. Make a topic with two partitions, and leave `send --kafka --topic plays` running, with no `--group`.
3. Rehearse: start the copy in a network namespace that reaches only the broker. Give it `admin restore` and `admin abandon-day`. Move both clusters' clocks past midnight.
4. Run the same `send --kafka` against the trial. After 20 s, produce 100 plays to each partition. Once they are committed, stop the trial's connector.
5. Produce 100 more, stop the live connector, run it once more with `--until-end`, and publish the minute.

**Expected and got.** The live cluster publishes 300. It publishes 200. The trial counted the other 100, and committed their offsets for both. No command says anything, the group's lag is 0, and the last run reads nothing and exits with 0. The loss is the trial's share of the partitions for as long as it runs, and all of them while the live connector is down.

**How often.** 2 of 2 runs. **Control.** With `--group trial` for the trial's connector, 300.

**Cause.** `SendCommand.group` and `ConsumerGroup.byDefault` name the group after the cluster's id, which a rehearsal shares with the live cluster. [O1072](O1072.md) keeps the trial's events from the live nodes, but not its offsets from the live group. The live cluster's bookmark knows the true place, but `GroupOffsets` reads it only where Kafka has no offset.

**Idea for the fix.** A cluster that has not taken over from the one that it replaces should refuse the default group, or use one of its own. A name with the run in it would do, if a real recovery may read the topic again. For named groups too, put the run into each commit's `Mark`: a connector that meets another run's mark goes back to its own cluster's bookmark, or stops.

**Fix.** `GET /v1/ingest/cluster` names the run, and each commit's metadata carries it. A connector that is assigned a partition with another run's commit goes back to its own cluster's bookmark. A halted cluster's run equals none, since it may yet become a rehearsal.
A group of its own for each run was the other way, but a real recovery would then read the whole topic again, and a named group would stay exposed.

**Cost.** After a real recovery the connector reads again from the backup's bookmark, and those events are mostly `late`. While a rehearsal shares the live group, the partitions that it holds reach the live cluster only once it stops.

**Test.** `CommitReasonsTest.whatARehearsalHasReadInTheLiveGroupIsReadAgain` fails without the check.
