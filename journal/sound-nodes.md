# One meaning of a sound node

Readiness, `status --wait`, `maintenance begin`, placement and fitness to lead each had a list of what makes a node useless, and each list lacked
something that another had learnt ([O261](bugs/O261.md)). Now `Impairment` is the one list, and each judge says what an impairment means for it.

| Question | Chosen | Rejected |
|---|---|---|
| How does a node report them? | They are derived from its report and the view, by the same code on the node and on the controller. | A set in the report. 4.0.0 could not read it, so the rolling upgrade, which is made of stops, would go unguarded. |
| Does maintenance judge copies or nodes? | Nodes: every other member of the marked nodes' groups must be sound. | Copies. That allows a few more stops, but a full disk or a wrong clock belongs to no copy, which is how they were missed. |
| Who waits for newer reports? | The controller, which notes when it was asked. So callers of the HTTP API are covered too. | Holding the order's answer back. That takes up to 12 s in a large cluster, and a call to the controller has 2.5 s. |
| What does `/readyz` do? | `?sound=true`, which the chart uses, fails while the node is impaired and a peer is not. | Failing for every impairment. Disks fill together, and Kubernetes would then route no read and no order to any node. Plain `/readyz` stays for load balancers. |
| Does a wrong clock fail `status --wait`? | Yes: the command approves the next stop, and two clocks go by the slower. | Passing it, since one wrong clock costs nothing. That was the first choice ([O543](bugs/O543.md)). |
| Which end of a broken link is unready? | The caller, if another node reaches the callee. Otherwise the callee. | Both. One node that reaches nobody then makes all unready ([H540](bugs/H540.md)). |

Fitness to lead also keeps its own quicker looks at memory, disk and the day's files, since a report comes only every one to four seconds.

## What the property found

`SparingTest` had 70 seeds: four judges, nine ailments and two sizes, without the pair that became O543. With only the conditions that some judge already knew, 16 of them failed:
a hung disk showed only after a minute, and a cut link or a port that drops calls often not at all. From level 5 a report therefore says whether a
write has waited for 4 s, and which members have not told their time for 3 s. All 70 then passed.

These two take up to 10 s to show, and the property gives them that time. A stop that is approved within it can still delay events.
