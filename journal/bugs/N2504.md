# N2504: a replaced cluster that came back published without marks

**Found by** a model that tested the operator's tools of 6.0.0.

**How it showed.** A site went dark, the cluster was recovered elsewhere, and the site came back. Both published 00:00, as -125 and -54.

**Cause.** `FolderClaim` gave one `false` for a rehearsal, a replaced cluster and another cluster's folder, and each then went on without marks.

**Fix.** It names the case. A cluster whose own claim lies below a higher one is replaced: it withholds its releases, and from level 7 on it halts, so that it acknowledges no more events. `take-over-store` undoes that, but `recover` never offers it there, since a script confirms that name. In another cluster's folder releases wait, and `config apply` refuses one.

**Twins.**

- The folder's writer heeded only its own marks, so it could repeat a minute that its predecessor had published before the takeover. Any other mark ahead now halts it.
- A takeover could fall between a writer's look at the claims and its mark. It now looks again afterwards, and a successor looks for marks only after its claim. The seeded test then found that the late mark could pass for a repeat if the folder was taken back, so it is overwritten as contested.
- A writer whose claim was deleted with the folder's days took itself for a rehearsal. Its own newest mark now shows otherwise.

**Cost.** A third round trip for each release. A mistaken takeover halts the live cluster.

**What is left.** A recovered cluster counts as a rehearsal until `take-over-store`, and publishes without marks meanwhile, while `status` and `recover` report a failure. Before `finalize` a replaced cluster still acknowledges events, since 6.0.0 cannot read the hold.

**Tests.** `OneBudgetTest`, which is seeded, `ControllerLeaderTest.aReplacedClusterPublishesNothingUntilItTakesItsFolderBack` and `ObjectStoreIT.aClusterWhoseFolderIsTakenOverHaltsUntilItTakesItBack`.
