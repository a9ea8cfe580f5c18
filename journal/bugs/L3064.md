# L3064: a rehearsal with 6.0.0's connector still takes the live cluster's records

**Found by** a model tester of [L3020](L3020.md)'s fix.

**Promise.** "No record is skipped", and after a rehearsal has read in the same group, `send` goes on from the cluster's own bookmark (`reference/kafka.md`). `guides/backups.md` allows a rehearsal "clients of 6.0.0 or later".

**Steps.** Those of L3020, with the trial's `send --kafka` from 6.0.0. The nodes and the live connector are of this release.

**Expected and got.** The live cluster publishes 300. It publishes 200, and no command says anything. **Control.** With this release's connector at the trial, which is L3020's script, 300.

**Cause.** 6.0.0's commits name no run, and `Mark.isOfOtherRun` trusts such a commit. By the code, so it does where the trial's nodes are of 6.0.0, and give an empty run.

**Idea for the fix.** Where a connector's commit names no run and is ahead of this cluster's bookmark, go back to the bookmark. In a mixed group that costs ten seconds of duplicates. `noteInBookmark` must not copy such an offset over an existing spot. Until then the guide should ask for 7.0.0, or a `--group`.

**Fix.** A connector's commit that names no run is trusted only up to the bookmark (`Provenance`). In a group with members of 6.0.0, a rebalance then repeats up to ten seconds of records, as duplicates.

**Test.** `ProvenanceTest`.
