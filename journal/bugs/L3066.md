# L3066: after a rehearsal, a partition without a bookmark shows no gap

**Found by** a model tester of [L3020](L3020.md)'s fix.

**Promise.** Records that Kafka deleted unread stop `send`, also in a partition that was added meanwhile (`reference/kafka.md`).

**Steps.** Stop the live connector. Add a partition with 100 plays, let a rehearsal's connector read it in the default group, and delete its first 60 records. Run the live connector with `--until-end`. It takes all three, so it is rare.

**Expected and got.** It fails on the gap. It "goes on from its own, 60", exits with 0, and 40 are published. **Control.** With a `--group` for the trial, it fails on the gap.

**Cause.** `GroupOffsets.returnToBookmark` takes the partition's earliest offset where the bookmark has no spot. `Positions.firstOffsets` takes 0 in that case.

**Idea for the fix.** Take 0 unless the group has no bookmark at all.

**Fix.** Such a partition starts at 0, unless the group has no bookmark at all.

**Test.** `CommitReasonsTest.aRehearsalsPartitionThatTheBookmarkLacksIsOwedFromItsStart`.
