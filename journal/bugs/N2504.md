# N2504: a replaced cluster that came back published without marks

**Found by** a model that tested the operator's tools of 6.0.0.

**How it showed.** A site went dark, the cluster was recovered elsewhere, and the site came back. Both published 00:00, as -125 and -54.

**Cause.** `FolderClaim` gave one `false` for a rehearsal, a replaced cluster and another cluster's folder, and each then went on without marks.

**Fix.** It names the case. A cluster whose own claim lies below a higher one is replaced: it withholds its releases, and from level 7 on it halts, so that it acknowledges no more events. `take-over-store` undoes that, but `recover` never offers it there, since a script confirms that name. In another cluster's folder releases wait, and `config apply` refuses one.

**Twins.**

- The folder's writer heeded only its own marks, so it could repeat a minute that its predecessor had published before the takeover. Any other mark ahead now halts it.
- A takeover could fall between a writer's look at the claims and its mark. It now looks again afterwards, and a successor looks for marks only after its claim. The seeded test then found that the late mark could pass for a repeat if the folder was taken back, so it is overwritten as contested.
- A cluster that came back after its successor's first release took those marks for a rollback, and was advised to abandon the day and go on. Its first question to the store now looks for a successor too (`Succession`).
- A writer whose claim was deleted with the folder's days took itself for a rehearsal. Its own newest mark now shows otherwise.

**Cost.** A third round trip for each release. A mistaken takeover halts the live cluster, and so can whoever may write to the bucket, since claims are not signed. `take-over-store` ends that without loss.

**What is left.** Before `finalize` a replaced cluster still acknowledges events, since 6.0.0 cannot read the hold, and a recovered one still passes for a rehearsal.

**Second fix.** A recovered cluster counted as a rehearsal until `take-over-store`, and published without marks meanwhile. Its releases now wait for that order, or for `rehearsal` in `recover`, which used to do nothing and is now on record.
The cost is a withheld release if the operator has left out the last step. The test is `StoreCareTest.aClusterThatDoesNotHaveTheFolderPublishesOnlyAsARehearsalAndLeavesNoMark`.

**Tests.** `OneBudgetTest`, which is seeded, `ControllerLeaderTest.aReplacedClusterPublishesNothingUntilItTakesItsFolderBack` and `ObjectStoreIT.aClusterWhoseFolderIsTakenOverHaltsUntilItTakesItBack`.

**An outdated script.** The one for 4.0.0's `second-cluster-deletes-the-firsts-days` waits for a release from a second cluster in the first one's folder. That release would have no mark, so it is now withheld, and the script ends without a verdict.
With that one wait left out it passes, and so does its control. `StoreCareTest.anotherClusterTakesNoFolderThatHasMerelyLostItsLabel` and `LastCopyTest` hold its rule.
