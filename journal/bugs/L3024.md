# L3024: the connector commits past early records, and succeeds

**Found by** a model that tested the clients and connectors, and had not written them.

**Promise.** "`send` fails, and commits nothing more, where going on would lose records", and "no record is skipped" (`reference/kafka.md`). That it goes on past `late` records is known. An early one, unlike those, would count if it were sent later. `commands.md` does allow exit code 0 with early events, but a file can be sent again.

**Steps.**

1. Start a test cluster with epsilon 1e7, and produce 500 plays whose times are six minutes ahead of its clock. A producer's fast clock does that, and so does `--time-zone UTC` for local times east of it.
2. Run `send --kafka --topic plays --group g --until-end`, without `--refused`.
3. Do as it advises: move the clock on ten minutes, and run the command again. Publish the minute.

**Expected and got.** 500, or a failure with the offsets left alone. The first run has 500 `early`, commits the topic's end, exits with 0, and says to "send them" later. The second reads nothing and exits with 0. The count is 0. Resetting the group's offsets would bring them back until they are late, but nothing says so.

**How often.** 2 of 2 runs. **Control.** Four minutes ahead, all 500 count.

**Cause.** `Batch.settle` gives `Receipt.FINAL` for `early`. `TopicRecords` takes the options as proven by any record that parses, so the guard on the first 100 records does not see a wrong zone. `SendCommand.upload` fails only for late events, and `TimeAdvice.onEarly` is written for files.

**Idea for the fix.** Pause a partition for a record that is only minutes ahead. Without kept refusals, treat a run whose records are mostly early as one whose records are all invalid: fail, and leave the offsets. A single stray time must not stop the connector.

**Fixed in part.** Without kept refusals, the connector fails once 100 records in a row were early, and does not commit the batch that shows it. `UploaderTest.manyEarlyEventsInARowAreNotFinalButAStrayOneIs` failed before.

**Then still open.** Fewer than that, or early records among others, are refused and counted in the totals, and the offsets pass them, as they do `late` ones. `norAreAFewThatWouldCountAMinuteLater` is the expected failure.
A whole fix would hold such records and send them again, with the partition's offset kept behind them.

**The rest.** Without `--refused` or `--refused-topic`, the connector now keeps every `late`, `early` and `invalid` record in a file in its working folder, and syncs that before it commits. If it cannot, it fails, and as a rule at its start ([N3540](N3540.md)). The other guards stay.

| Option | Why not |
|---|---|
| Fail at the first such record | One phone's stray time would stop everybody's counts. That is also a breach of the proof's assumption about producers. |
| Refuse to start without a place for refusals | It would stop every such connector at its upgrade. |
| Hold early records, and send them again | One with a far time would hold its partition's offset for good. |

**Cost.** The file names listeners, and grows until someone empties it. An early record is kept, and is not sent again by itself.

**Tests.** `UploaderTest.aConnectorKeepsEveryRecordThatItPassesUncountedButNoCappedOne` and `andNeitherStartsNorPassesOneIfItCannotKeepThem` replace the expected failure, which demanded that the connector stop.
