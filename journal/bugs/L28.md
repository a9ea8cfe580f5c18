# L28: two clocks that ran ahead closed minutes early for good

**Found by** reading: the manual listed it as a limit. `ClockLeapTest` reproduces it, as the agreed time followed two clocks of three a day ahead.

**Cause.** The median of three is wrong if two are. A ledger's time never goes back, so true events were `late` afterwards.

**Fix, in part.** A running node compares its clock with its steady one. It leaves out a leap of over 10 s forward for as long as a peer, which has not leapt itself, still shows the old time
(`LeapGuard`), and `status` names it. So a time server that misleads some running nodes costs nothing. If the ledger's time did get ahead, and the clocks are then set right, events get
`retry` in place of `late`, and `status` says why no minute ends.

Once a peer has contradicted the leap, its silence no longer ends that, so a pause costs nothing. Each node also says whether its time has run on since a group agreed on it.
Nodes that have just started cannot outvote such a one with a time that is over 10 s ahead, and they wait up to 5 s for its first answer.

Erasing needs more than a majority (`ExpiryGuard`). No day expires while one of the controller's clocks is over an hour behind, nor for six hours after a gap of over two days.
A leader that takes over does not know of the gap, but makes up for the expiry only after six hours of its own, or at a midnight.

**What cannot be fixed.** Take three nodes that all start, with clocks at T + d, T + d and T. If the true time is T + d, one clock is slow, which must cost nothing. If it is T, two are ahead. The nodes read the same in both cases,
since an outage may be of any length. Likewise two clocks that creep ahead read as one that creeps behind, and a leap of all as a suspended machine. Minutes that closed then stay closed, since they are published.
If all clocks stay ahead, days expire in the end, as they must after a real outage. The known bug is `ClockLeapTest.twoOfThreeNodesThatAllStartWithClocksAheadMoveNoTime`.

**Cost.** If all clocks were slow, the time stays slow until the last is set right, or is replaced, or the others restart without it. A leap of all clocks is followed a second or two later.
A group that restarts without one node has no time for 5 s. Erasure can be late, as above.

**Tests.** `ClockLeapTest`, `ExpiryGuardTest`, `WrongClockIT`, and `ProposerTest.noEventIsRefusedByATimeThatIsInDoubt`.

**The argument, checked** by a model that had not written it. The nodes read the same only if they read nothing but the time. The kernel also says whether a time daemon has set the clock, and the commonest case is machines that boot from a wrong
hardware clock. A node that has just started now says so, and clocks that were never set count only as far as the latest set one (`ClockLeapTest.twoClocksThatStartAheadAndWereNeverSetDoNotOutvoteOneThatWas`).
The cost: if the only set clock is slow, events get `retry` until another is set. For clocks that are all set, or all unset, the argument holds, and is a stated limit.

## In 7.0.0: a start with clocks far apart

The argument above assumed that one slow clock must cost nothing. That was our own choice: a release may wait, and a closed minute cannot be opened again.

**Fix.** While no node of a group has kept an agreed time, a clock that is over five minutes ahead of another counts only as far as that one (`SampledClock`). The time is then disputed, so events that seem early or late get `retry`.
The earlier clock's silence does not end this. It ends when the clocks agree, or when the operator gives the time with `admin clock`, which has the nodes whose clocks show it keep it.
A clock that is behind the last release is surely slow, and is passed over. So is any slow clock when the cluster is created.

| Option | Verdict |
|---|---|
| No time at all until the clocks agree | No order could be given either, and the right clock would serve no events. |
| Take a minute's silence of the earlier node as the operator's word | A crash or a long pause would then publish the empty hours. |
| A new command | `admin clock` was refused on the real clock, and says the same thing. |
| Let producers' clocks decide | A token could then move the cluster's time. |

**Cost.** After a start of most nodes, one clock that is slow by over five minutes, but by less than the outage, holds events and releases back until someone acts. A running cluster is as before.

**What is left.** Wrong clocks that no right one contradicts: all are ahead, the cluster goes on without the right node ([L3500](L3500.md)), or most creep.

**Tests.** `ClockLeapTest.twoOfThreeNodesThatAllStartWithClocksAheadMoveNoTime`, which was the expected failure, and the three after it.
