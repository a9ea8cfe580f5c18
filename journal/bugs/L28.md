# L28: two clocks that ran ahead closed minutes early for good

**Found by** reading: the manual listed it as a limit. `ClockLeapTest` reproduces it, as the agreed time followed two clocks of three a day ahead.

**Cause.** The median of three is wrong if two are. A ledger's time never goes back, so true events were `late` afterwards.

**Fix, in part.** A running node compares its clock with its steady one. It leaves out a leap of over 10 s forward for as long as a peer, which has not leapt itself, still shows the old time
(`LeapGuard`), and `status` names it. So a time server that misleads some running nodes costs nothing. If the ledger's time did get ahead, and the clocks are then set right, events get
`retry` in place of `late`, and `status` says why no minute ends.

**What is left.** Two nodes that *start* with the same wrong time look exactly like one slow clock, which must cost nothing. So do clocks that creep ahead, and a leap of all clocks looks like a suspended machine.
Minutes that closed then stay closed, since they are published. Events that are older than the lateness when the true time has caught up are `late` then.
The guard also lets go for good once the node that did not leap is silent for 5 s, as in a pause (the known bug `ClockLeapTest.aLeapStaysLeftOutWhenTheSteadyNodePauses`).

**Cost.** If all clocks were slow, the time stays slow until the last is set right, or its node stops. A leap of all clocks is followed a second or two later.

**Tests.** `ClockLeapTest`, and `ProposerTest.noEventIsRefusedByATimeThatIsInDoubt`.
