# O541: a node that was cut off passed `/readyz?sound=true`

**Found by** a model that tested the fix of [O261](O261.md), and had not written it.

**How it showed.** One node was cut from both peers. All three probes gave 200 for a minute, and stopping another node halted the verdicts.

**Cause.** A node kept its impairments to itself unless it had a sound peer, and a peer that did not answer was not sound.

**Fix.** A node that reaches none of its peers, or no majority of the controller, always declares a broken link.

**Cost.** A node cannot tell that from the death of most others. The survivors then leave Kubernetes' Service after seconds, not after a minute, although they could serve old releases. Plain `/readyz` is unchanged.

**Tests.** `SoundnessTest.aNodeThatIsCutOffIsTheOnlyUnreadyOne` and `theSideWithoutTheControllerIsUnready`.
