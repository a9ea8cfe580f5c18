# H88: a stalled sole member elected itself behind its gate

**Found by** two tests, each of which failed once at a load average of 100 to 200: `GateTest.aGroupThatHasRunDoesNotStartAgainFromNothing` and `FailedReadsTest.aChildsFirstStateOutlastsFailedReads`.

**How it showed.** A group of one raised its term, and often logged an entry, while its gate was closed. `MachineDriver` then stopped it, so it decided nothing. An intact replica started again and went on.
One that had never passed its gate, such as a split's child with only its first state, now looked like one that had lost its log. It stayed gated, with "no member holds the group's state" or "too few copies are intact".

**Cause.** Ratis's call to pause elections works only on a running voter, so the supervising thread made it after the start. If that thread stalled for an election time-out, the timer came first, and a sole member needs no message that the gate could refuse.

**Fix.** The pause is set before Ratis starts, and lifted when the gate opens. A second model read this against Ratis 3.3.0:

| Question | Answer |
|---|---|
| Does the pause survive changes of role, and a newcomer's becoming a voter? | It is one flag of the division's `RoleInfo`. Every election begins by reading it, and only the management call, which is no longer made, writes it. |
| Can a gate close again within a run? | No. It closes only as a run is stopped, and the next run begins paused. |
| Can a candidate be left without an election as the pause ends? | Ratis sets the role and then reads the flag. `allowElections` clears the flag and then reads the role, so one sees the other. |

**Seen**, with the supervising thread held just after Ratis had started.

| Case | Before | After |
|---|---|---|
| One node as a process, restarted. A debugger holds the thread for 4 s. Groups elected behind the gate: | 3 of 3; none without the hold | None |
| The test in `FailedReadsTest`, with a sleep of 250 to 700 ms patched in. Failures: | 14 of 20, two of them with the message first seen | None of 20 |
| The test in `GateTest`, with a sleep of 1.5 s. Failures: | 1 of 1 | None of 3 |

The node served in all three runs, since its replicas were intact. The replica that stays gated was seen only in tests. `SoakTest` lost nothing in 550 rounds on the seeds 90801 and 90802.

**Cost.** One more private method of Ratis is used.

**Test.** `SoleMemberTest`.
