# N2: a former leader's old view made a copied folder vouch

**Found by** a model that tested the privacy promises and had not written the code.

**How it showed.** The controller's leader was paused while the others published. One of them died, the other was put back from a file backup, and after
`declare-dead` the minute was published again under the same noise.

**Cause.** A copy adopted itself on any view without a hold, and a leader served the views of its earlier term before it had asked the witnesses.

**Fix.** Views are served only once the term's check has been made. That alone would not do: if both others are put back, the paused leader keeps its term. So no view adopts
a witness any more. The copy asks the other witnesses itself. The leader also asks them before it logs each release, since a logged release is shown even under a hold.

**Cost.** One more round to the controller's nodes for each release, without a write. A copy needs both other nodes of three, which is [H12](H12.md).

**Tests.** `ControllerLeaderTest`: `aLeaderThatKeptItsTermLogsNoReleaseBesideCopies`, `oneCopiedFolderOfThreeOnlyWaitsForBothOthers`.
