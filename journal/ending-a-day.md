# Who may end a day

**The problem.** A node must erase listeners on time even when it is cut off, and so must sometimes guess. In 4.0.0 a guess entered the shard's log as soon as its node led ([L202](bugs/L202.md), [L203](bugs/L203.md), [L204](bugs/L204.md)).
Only the chosen options were built.

| Option | Judgement |
|---|---|
| Erase only through the log | No wrong verdicts, but a node without a quorum would keep listeners for as long as that lasts. |
| Take the longest lateness, 24 h, for a day whose plan is unknown | Never early. But a node that is cut off before 23:00 would erase 23 hours late. |
| Apply a raise only once every node has confirmed it | One dead node would block the setting that an outage calls for. |
| **Better guesses:** the settings' lateness, bounded steps, and a minute's wait after waking | Chosen, but not enough: the lateness can be raised while a node is away. |
| **Keep guesses out of the log, and refill a copy that guessed wrong** | Chosen. It also covers causes that nobody has thought of. |
| Fetch only the erased day from a peer | Each copy has its own keys and files, and the log's entries are blank too. Deleting the copy uses the way of an emptied disk, which the fault tests cover. |

**Why all copies are asked.** Raft's gate protects one forgetful disk at a time, so a copy deletes itself only while all others work, and the first by name goes first. And a silent copy may be the only one with the day, so `late` needs an answer from each.

**What is left.** A copy that has erased early can win an election before it is refilled. A follower that still lacks entries of that day then gets them blank, and must be refilled too. The third copy keeps the day unless it lags as far.

**A pause or a jump?** A node that is cut off cannot tell them apart, and counting each as 10 s made a paused one erase late. Now it waits a minute for another clock, and then takes the gap for a pause. If it was a jump, that costs its own copy, which is refilled.
One case would cost more. A former leader may hold entries that no other copy has, and if the others had no quorum meanwhile, its log wins. Those entries would reach every copy blank. So while a log ends in uncommitted entries, the node's logs keep their keys until the careful time, and only memory and the listeners' files go.

| Dropped on paper | Why |
|---|---|
| Such a copy does not stand for election | With the longest log it also blocks the only other copy that runs, and every copy looks like this just after a start. |
| A follower refuses blank entries of a day that it keeps | One that has just started does not know which days it keeps. |
| A node that restarts alone goes by its wall clock | After a power cut all clocks can be wrong while the network is still down. Such a node stays late by its downtime, but no longer waits for the plan. |

**The other steps that cannot be undone.** Minutes and days close by logged time that a majority has reached. Days expire in the controller's log, behind `ExpiryGuard`. `late` and `early` become `retry` while the clocks are disputed. Freezing a plan rested on one node's files: see [L201](bugs/L201.md).
