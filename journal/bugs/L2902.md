# L2902: `declare-controller-lost` overruled a running survivor that knew more

**Found by** a model tester of 6.0.0.

**How it showed.** Three of the controller's five nodes were lost, and the order was given on the survivor that was behind. A published minute gave 404, and a revoked token worked again.

**Cause.** The command asked only whether the controller had a leader.

**Fix.** It asks every running node how far its copy of the controller's log reaches, also members that only a newer roster names. It is refused if one reaches further, or runs and does not say. Nodes of 6.0.0 answer that question too.

**Limit.** A stopped node cannot be asked, so the manual says to leave the others running. Stopping the fuller one is still the way to overrule it on purpose.

**Test.** `WithholdingIT.aSurvivorThatLacksADayCostsNothingWhileAnotherNodeHasIt` demanded that the order go through. It now expects the refusal, stops the fuller node, and checks all that it did before.
