# The fault checker

## The problem

A test by the author of a mechanism shares that author's mistakes. So the checker was written, by a model, from the
promises and the user docs, and had made its first runs before its author opened the server's code. It uses HTTP, the
public Java client and the harness that starts local nodes. The planted bugs came afterwards.

That first checker knew only squared caps without rollups or estimates, which is not what a user gets by default. So the
defaults had never been checked under faults. A second model extended it in the same way, from the docs, to any settings and
every way in and out.

## Design

**Record, then judge.** Clients only write a `History`. `Judge` is a pure function of it, so a unit test can doctor a
history and see it rejected. Each request is stamped with what the client knew when it left and when it came back: bounds
on the cluster's clock, and the newest minute that had been read. That is all the ordering that the promises need. Counts
are sums, and each verdict names its minute, so no search for a linearization is needed.

**Doubt is the hard part.** An attempt without an answer may be counted at any later time: a paused node forwards it when
it wakes. A later `capped` or `late` does not settle it. So each count has a lower bound (acknowledged events) and an upper
one (those, plus events in doubt). A wide gap would hide a double count, and four things keep it narrow:

- Every event is sent until it has a verdict. A `duplicate` names the minute, and ends the doubt.
- Events near the edge of lateness have 16 keys of their own.
- An event for which its listener's acknowledged events left no room is not allowed for. If it was counted, a cap was
  broken, and the count shows it. This is how P4 is checked for events that nobody saw acknowledged.
- A test clock waits while more than four minutes are unpublished, or an outage would make the whole backlog late.

Between 0.1% and 0.6% of events stayed in doubt.

**Resending events that have a verdict** is a second way to see loss. 15% are sent again, 10 ms to 100 s later. A lost
event then comes back as `counted` or `capped`, which shows even under noise, and even if nothing is published again. It gave
the first evidence for three of the planted bugs.

**With noise**, a count must lie within 8 standard deviations of its bounds, which catches only gross errors. The sharp
checks there are that a key and minute has one value, and that the noise over 400 keys is between half and twice its stated size.

**Spaced caps have no one price.** The ledger charges a repeat by the latest earlier one, so the total depends on the order
of arrival, which a client cannot see. Replaying the ledger's rule would also share its mistakes. The checker uses two bounds
from the proof. The least is the sum over all pairs of events of their overlap, which is the same in any order and is at
least the norm that the proof needs; acknowledged events must fit under it. The most is the squared price; a `capped` must
be explained by it. So a ledger that overcharges spaced repeats is not noticed, up to the squared price. The levels'
shares are the one thing that a cluster does not show, and they come from the `privacy` library.

**Kafka gives no verdicts, only offsets.** A record that is committed and not among the refusals is taken as acknowledged
in an unknown minute, and is then sent again by another way. It must come back as a `duplicate`, which names the minute.
Counting such records as merely in doubt would have blurred a fifth of every count.

**Power loss on one machine.** A killed process's writes stay in the page cache, so a missing sync needs a file system that
can forget. A preloaded shim would have to know every way to write, direct I/O and mappings too, and copying a loop
device's file is not atomic. ext4's shutdown call, told not to flush, is what file systems' own crash tests use: 15 lines,
and the real kernel decides what survives. It does not tear a block or reorder writes inside the device.

**On the real clock, only a release proves that time has moved.** With one clock wrong and another away, a shard's time
stands still, and an event that looks late from outside is rightly counted. So the lower bound on the cluster's clock is
the end of the newest release, and the edges of lateness are checked exactly only on a test clock.

**Targets** are measured with the Java client, whose batches span the shards. HTTP through a paused node would measure
the checker's own timeout. For the same reason the clock is moved, and `latest` is read, through a new random node every
100 ms without waiting for the last answer, so a release's lag reads up to about 0.3 s too high.

**Claims that hold only while a node runs.** A paused node owes no `retry`, and with faults from outside the checker does not
know who is paused. So it probes `/healthz` on a few nodes, and calls a node running while no probe fails and none comes over a
second after the last. Passing in a log of faults was the alternative; it would tie the checker to each tool that causes them, and
to that tool's clock. Probing all of 100 nodes would be 500 requests a second, so eight are watched and get a quarter of the
HTTP requests on top of their share.

**Verdict totals** are shown by token, and lost by node. A token for each watched node makes the two the same, and keeps other
traffic out. Each reading is held against the last one that its node outlived by 3 s. A bound from the run's start would have
gathered the slack of every hung-up request, 8% of all, and soon hidden a loss of many seconds. The Java client's and Kafka's
answers are not held against the totals, since their own resends are hidden.

**Another payload** is sent only after an acknowledgement, when it is certain which was first. All go to one key that nobody
plays, so that even under noise a ledger that counted them would soon get that key listed. Their times are never newer than the first's:
a newer one would rightly count once the id is forgotten. Half are late by their own time, which tests that `duplicate` comes before `late`.

These checks first ran at commit d13fb92 and just after, on four cores: 47 faults in five runs with no violation and no miss. A running node
held a request for at most 8.6 s. One run had `--dir`, TLS, Kafka and the real clock, and grew from 3 nodes to 9. It listed one
loss of totals, which was the disk that had been emptied. In an earlier trial, which shared its cores with a second cluster, the longest
was 9.4 s and one kill held up acknowledgements for 6.2 s. That is why seconds are targets and not promises.

## Planted bugs

`bench/planted/run` counts a bug as caught only if the expected promise is reported broken. A cluster that merely stops
does not count.

| Bug | Fault | Violations |
|---|---|---|
| No restart gate | `FORGETFUL_LEDGERS` | P2 2,547; P4 397 |
| Acknowledging before the sync | `BLACKOUT`, on the real clock | P2 288; P4 88 |
| Acknowledging before the commit | `LONE_NODE_LOSES_DISK` | P2 817; P4 8 |
| Ids forgotten at midnight | none | P2 7,102; unjustified refusals 155 |
| A release without one ledger shard | none | P2 7,889 |
| A download without unreachable counter shards | `KILL_ALL`, `LONE_NODE_LOSES_DISK`, on 5 nodes | P3 10; P1 7 |
| A new secret after a restart | `SPIKE`, `KILL_ALL`, with noise | P1 5,512 |
| A rollback goes unnoticed | the last act | P1 1,157; P2 1,138; P3 402; P5 1; `latest` 73 |
| Points never run out | none | P4 111 |
| The spacing of repeats is forgotten at a restart | `KILL_ALL` | P4 305 |
| An estimate from another minute's tallies | none | P1 487 |
| A rollup loses rows | none | P2 1,949 |
| The Kafka connector commits before the verdict | `KILL_ALL`, `PAUSE` | P2 259; unjustified refusals 18 |
| A stream skips minutes | none | P3 6 |

What they taught:

- **The missing gate was missed at first.** Under `FORGETFUL_MAJORITY` the cluster stopped for good and gave no wrong
  answer: the controller's log went back with the ledgers', which is what the witnesses are there to notice. The bug stayed
  as it was and the workload changed. `FORGETFUL_LEDGERS` holds the test clock, so that the controller has nothing to
  forget. On the real clock, that is any fault that fits within a minute.
- **An early acknowledgement needs a lost disk to show.** After a mere kill, the gate makes the group wait for the longest
  log, which has the entry. This is from reading the gate; the variant was not run.
- **The missing gate was missed a second time**, at a load average of 200. The two restarted nodes still refused or
  dropped connections when the fault was about to end. Its time now runs from when they listen.
- **A stream that skips minutes was missed at first**, because the checker's reader never fell two minutes behind. It now
  streams everything again at the end.
- **A sync that merely follows the acknowledgement leaves a window of a millisecond.** The planted one is seconds late.
- **A secret changed in the controller** changes the plan's fingerprint, which counters check. So the planted bug swaps the
  secret below the fingerprint. Likewise the missing ledger shard is missing in every copy, or they would not agree.
- With `KILL_ALL` alone, the new secret gave 3,050 violations in one run and 2 in the next. A value must have been read
  before the restart, so some minutes now pass first.
- The partial download is caught only by reads that fall into a window of a few seconds, so it has the thinnest margin.

## Bugs found

None of P1 to P5 was broken in the runs that [docs/internals/faults.md](../bench/faults/README.md#the-checker) sums up.

**A refused event was counted, since fixed.** In a run of `bench/network-faults`, one count was 1 above its bounds from
the minute in which a one-way cut healed, on a key kept for events at the edges of time. The likely cause is that a forwarding node
sent a batch again, got `early`, and that its first try arrived once the clock had moved. The record did not yet name
suspects; it does now. A second run, with 253,000 events and more such cuts, did not repeat it. [late-first-tries.md](late-first-tries.md)
has a test that repeats it, and the fix.

**One missed target, since fixed.** In 8 of 72 pauses, acknowledgements waited 3.2 to 6.3 s; in none of 22 kills.
[paused-leader.md](paused-leader.md) has the causes.

The checker's own weaknesses, found by reading its logs:

- It deleted a run's logs unless a promise was broken, so the first missed target left nothing to read.
- A random victim often led no shard, because it had just been restarted: a pause then "cost" 0.2 s. The victim is now the
  node that leads most ledgers, and the same fault usually costs 1.2 to 1.9 s.
- Damage to a random file mostly hit scratch files, locks and verdict totals. Files are now picked by kind.
- A test clock moves only once every ledger has a leader, so after a kill at a random time the next minute ends after
  the failover, and its lag flatters. The faults timed at a minute's end are the honest measure.

## The check before the release

A model that had not read the product's code listed the claims in the design, the README and the docs, and checked commit 6db6255
against them. [The docs](fault-runs.md#on-separate-machines) have the two runs' figures. The second run was added because the first one's
faults began a minute late and missed its split. Nothing was repeated. Beside the checker, a throw-away script probed every node
a few times a second. The counts below are over both runs.

| Claim | Checked by | Result |
|---|---|---|
| P1 to P5, safe resends, justified refusals, the stream, both Kafka connectors, recovery | The checker | No violation. Counts only to 8 standard deviations. |
| Verdict totals lose two seconds at most | The checker | Three losses, which were the two emptied disks and the old one |
| `retry` comes within 8 s | The checker | **Missed** 7 times, by nodes that were starting |
| Acknowledgements resume within 3 s | The checker | **Missed**; see below |
| Every node gives the same bytes, also when restarted, emptied, old or damaged | Hashes of downloads in four formats, tops, series and look-ups | 21,579 answers to 248 questions agreed. All else was 429, 503 or no answer, never 404. |
| No minute is served before its end, and `latest` never goes back | 6,720 and 20,170 probes | Held |
| Analysts see nothing exact | 6,714 requests with a wrong role or none; 9,928 look-ups of unplayed keys; every error's text | All were refused; all had noise of the stated size; no error named a shard, node or count. |
| A revoked token stays revoked, and the audit log keeps every change | 194 changes of tokens, 20,655 uses of revoked ones | Held. The documented exception for a cut-off node was not met. |
| 401 means no valid token | 20,311 uses of valid ones | **Two got 401**, from nodes cut off since before the token was made. A third overlapped its own revocation. |
| `status` gives the minute, the lag and why a release is withheld | 6,656 readings | Minute and lag held. **One of 18** readings of a release over 10 s late had no reason, as a new leader began. |
| `status` shows a full disk and a silent node | Its record beside the faults | It did. It never named a wrong clock, which the docs do not promise. |
| Published minutes are read without the controller, and `latest` gives 503 | Three of five nodes paused | Three reads, all right. `latest` gave 503 twice, and no answer within 4 s eight times. |
| `export --follow` goes on through outages | Its files | No gap, and all 31 that were compared equal the downloads. |
| One wrong clock costs nothing | +7 s, −8 s, and a day each way twice; two on the controller's leader, two with a restart | Those minutes were published within 0.2 s. |
| A lost machine's copies are rebuilt unasked | `status` | Within 70 s of its loss; the drain then took 4 s. |
| SIGTERM costs producers no election | One restart | No wait of over a second then |

Not checked: midnight, erasure, retention, backups and changes of settings, which need a day's end; rollbacks of every disk, lost
majorities and the operator's ways out, which end the run; full memory and overload; disagreeing copies; certificates' renewal; a broker
that fails; the time that look-ups take.

**The longest wait for one node** was 9.9 s. The controller's leader was paused for 10 s, just as `status` first showed another node as up,
27 s after its restart. Shards that the paused node did not hold, but the restarted one did, then had no leader for a moment, twice.
Such moments, and waits of 1 to 3 s, followed many restarts with no other fault. The likely cause is that leads go back to a node whose
code is still cold; this was not traced. Three other waits of 3.2 to 5.5 s began in such a time, 1 to 2 s before their fault.

**The check was repeated once at commit b890a1c**, which mends the 401, by another model that had not read the code: 20 faults, among
them a power loss 2 s before the first split and a kill at the second, gave no violation, and the 50,218 side probes found nothing. Two nodes
were cut off for 20 s while a token was created; they answered it with 503 all 71 times, within 3.2 s, and with 200 within 2.1 s of the heal,
while healthy nodes gave a wrong token 401 all 60 times. No request to the three watched nodes was held over 10 s (the longest took 9.8 s),
and the only verdict totals lost were the emptied disk's. Beside the 43 s stall after power loss on all, **five waits missed the 3 s target**:
8.2 s with a node cut off while six new ones took their copies, 4.6 s with a slow disk, 3.2 s with no new fault 21 s after an emptied node's
restart, and 5.8 s and 3.3 s that each began 2 s before a cut or a kill.

## Earlier runs

All were on one shared 32-core machine, and none of the judged ones had a violation. [The docs](fault-runs.md#on-one-machine) have the latest.

| Build and settings | Runs | Faults | Acknowledged events | After one node's kill or pause |
|---|---|---|---|---|
| Squared caps; the first log, listener table and counter files; slower elections | 17 | 261 | 6.1 million | 22 kills: acknowledgements within 2.5 s, releases within 3.3 s |
| The same, with today's election timing | 2 | 72 pauses | Not noted | 2.6 s and 2.3 s |
| An early `bench/network-faults` | 1 | 27 | 209,000 | |
| Default caps, two rollups | 2 | 45 | 668,000 | 11 faults: 2.1 s and 2.4 s |
| Commit f372604, default caps, two rollups; two runs across the faulty network | 7 | 183 | 2.0 million | 36 faults: 2.0 s and 1.6 s |
| Commit afb64b3, side by side at a load average of 90 to 390: four exact runs, two noisy, two on the real clock and two across the faulty network; four with Kafka | 10 | 220 | 3.1 million | 44 faults: 2.7 s and 2.7 s |

Run 941 hung after its last check, in killing a node that had been dead for minutes. `Process.onExit` waits on the bare pid, which
a thread of another node had by then. It reported once that node was killed, and a dead node is no longer waited for.

**Six more runs at f372604 died unjudged**, after 48 faults, each as it copied a volume whose power had been cut. `bench/network-faults`
ran beside them, and `ip netns exec` copies the mounts that exist when a node starts. The shut-down file system thus stayed alive, and
mounting its image again gave the same dead one. The fault was the harness's. Under `unshare -m` it did not recur: three of the six
ran again with their seeds, and are among the seven.

**`bench/network-faults` does not wait for a killed node.** On a busy machine a JVM needs up to 20 s to start, so the next cuts fall
while that node is away or behind its gate. That is a harder test of safety, but its waits are not those of one fault.

## What it cannot see

- Local faults include no full disk or wrong clock, and links fail only under `bench/network-faults`. The rest needs
  `--dir` and faults from outside, or the other tests.
- It does not follow a change of settings, and uses none of the operator's ways out.
- It checks that an estimate never changes, not that it is good. It reads no groups, and no interval of a sum or a change.
- Two payloads of one event never race. Over HTTP it sends only JSON arrays.
- It does not check the order in which one thread's events are judged, which cap a refusal names, or that published minutes
  can be read without the controller.
- No planted bug tests the checks of waits, totals or other payloads. Doctored histories do.
- The Kafka broker is assumed to stay up.
- It cannot show that the noise is private, only that it is there, has the stated size and never changes.
- A seed fixes the order of faults and their victims' shuffle. It does not fix timing, so a failure may not repeat; the
  cluster's folder and logs are kept.
- The real clock's midnight is crossed only if a run happens to span it.

## Making copies disagree

No fault from outside makes a running counter miscount: a damaged file fails its checksum first. A switch in the server would
ship. So `DisagreementIT` puts a Java agent in the nodes, which adds to every row that a counter reads once a file names
its process. A restart clears that, as it would a flipped bit, so the test can follow the remedy that `status` gives.

## Tests that were changed after they failed

A second model read each such change and judged whether the new test is as strict. A third read every change to an existing
test or fixture from commit c4a80fe on, failed or not, and wrote the rows from `MembershipIT`'s wait onwards.

| Test | Verdict | What was done |
|---|---|---|
| `KafkaIT` | It relied on a killed connector's last batch arriving, and its first mend no longer proved that records were in flight at the kill. | The broker is paused while the node answers, so a refusal cannot be stored and nothing can be committed. The node's own totals show the records counted, and they come back as duplicates. |
| `LostLedgerIT` | It had stopped checking a restarted survivor against a saved release. | Both cases run. |
| `WrongClockIT` | It never read the first round's minute again. | It does. |
| `WithholdingIT` | It had stopped replacing both dead nodes. | Both cases run. |
| `OverloadIT` | Its refusal could come from a paused node, not from the flood. | No node has a fault. Producers are added until one gets 429, anew in each minute. |
| `WithholdingIT`, a damaged witness | The new test expected the node to start. It refuses to, and names the remedy, which is the safe choice but was in no doc. | The test follows the remedy, and the docs have it. |
| `EstimateStabilityTest` | Its first limit, no more swing than the count, was missed by the product on very large keys, and the limit was widened. | The first limits (RMS and worst swing below the count's) are back for five of eight cases. The three large keys miss them by 4 to 10%, mostly because an estimate scales the count's noise up with the count. They are held to the count scaled by the true ratio, and one of them, with nothing capped, to 1.05 times its worst swing (it has 1.037). The widened limits were 1.41 times the RMS and up to 4.9 times the worst swing. |
| `StoredDayTest`, `MembershipIT`, `EnduranceIT`, the ledger's reference | As strict as before. | |
| `MembershipIT`, the wait for only splits to be left | Stricter: it also waits until no shard has a fourth copy, so the kill meets the splits and no move. The two nodes are now added by one command. | |
| `SoakTest`, a move called off | It deleted a newcomer whose move had committed, and then restarted another member: two faults, which stop a group by design. Undoing the move first is sound, and does not wait out a move that is still being staged. But the same change dropped the fault for groups of two. | Groups of two have it again, at the step to three members. 30 rounds passed at each size. |
| `LedgerServiceTest`, a full disk | The refusal got stricter, since one byte beyond the fixed reserve must now be too little. But ingest resumed on an endless disk, so a reserve that was far too large would have passed. | It must resume with 2 MiB. |
| `OverloadIT`, again | Its rewrite halved the different events, and no node was paused in the flood any more. | 640,000 events again, and a pause after the three minutes without faults. |
| `KafkaIT`, again | It had come to allow any refusal to be stored twice. | Refusals that were committed before the kill must be stored once. |
| `StoredDayTest`, again | Its keys of 1,000 bytes became short ones, since most keys' bytes are no longer stored. That left no test of a long key in a counter. | Keys of the greatest length go through a restart, a listing and the archive. |
| `DispatcherTest`, a busy client at 48 nodes | **Looser, because the product changed:** a round of all nodes was lengthened on purpose ([scale.md](scale.md)). The limit on a wait went from 300 to 450 ms, and that on requests from 5 to 3 a second. | The round is short again, and both first limits hold ([client.md](client.md)). |
| `ListenerDayTest` | An image was loaded under another salt, and now under the same. The salt is now part of the format, and all copies share it. | |
| `OutboxTest` | Every byte is still damaged in turn, now in the saved file, as a segment starts in memory. Its row of 2⁴⁰ events went because a row holds at most 127; `KeyTableTest` has large counts. | |
| `ListenersTest`, `KeyTableTest`, rewritten with their tables | Stricter. `SheetIndexTest` allows 100 wrong guesses in 400,000, where 1,000 in 10,000 passed. Keys that share a tag are now one in ten. | |
| The simulation | It has the same seeds, and every fault and invariant. Delayed first tries were added, so a seed gives another history. As before, its nodes always have room for a copy. | |
| The shared polling loop | Every limit is as it was, at 40 or 60 s. Polls come every 5 ms, where they came every 2 to 20. | |
| `NoisyClusterIT`, `EstimatesIT`, `SettingsTomlTest`, `ParametersTest`, `ReadTest` | They follow two intended changes: what `caps.points` implies, and risers across midnight. The clusters run with the same settings as before. | |
| `FaultsIT`, `JudgeTest`, `PlannerTest`, `PaperCluster` | Every old case remains, beside new ones. | |
| `PlannerTest` and `SimulationTest`, a drain and a closed day's last copy | Stricter, by a fourth model's reading. Every old assertion remains, now after `give-up`, and the drain alone must change nothing. With the planner's old rule put back, both tests fail. The pinned seed guards this only until the simulation's draws change, and the simulation never gives a node up. | The test's name follows it. A new one refuses to give up a node that is up. |

`admin give-up` was also tried from the command line, on six local nodes. The three that held half of the shards were killed after a day had
closed. It was refused before the drain, and the drain then waited and said why. Lost keys gave 503, never a value. The drain
ended only after `abandon-day`, as the open day's ledgers were gone too; the docs now say so. A restore brought the closed day back,
a given-up node that returned was not served, and the next day was published.

## What the checker requires

`bench/run faults` records everything that its clients send and get back, and judges that record at the end. The writers use HTTP, the
Java client and Kafka, through random nodes. They hang up on some requests, resend events in other batches and with other payloads, and
include late, early and invalid events and listeners at the caps. The readers use every kind of read, for the main key and each rollup,
and read every minute again at the end.

| Reported as | What the judge requires |
|---|---|
| `P1_ONE_VALUE` | A key and minute has one `count`, interval, `estimate` and `listed`, however it is read. A `change` follows from its counts, across midnight too, and a `sum` from its rows. |
| `P2_EXACTLY_ONCE` | Each count lies in the range above, or with noise within 8 standard deviations of it. An event whose every attempt was refused is in no count of the main key. An acknowledged event, or a committed Kafka record that was not stored as refused, comes back as a `duplicate` of the same minute, even with another payload. It is `late` only once its whole day is. |
| `P3_WHOLE_AND_IN_ORDER` | No minute is missing or early, and no download or ranking leaves out a listed key. A key above the day's largest threshold is listed, and stays so. The stream and `export --kafka` give each release once, in order and with its marker, across breaks and kills. |
| `P4_CAPS` | No listener's acknowledged events cost more than the caps allow, with repeats priced in their cheapest order. Without noise, a rollup's counts add up to no more than its points pay for. |
| `P5_BUDGET` | The day's parameters never change, and the noise has its stated size. Only known keys are listed below the floor or the least threshold. Nothing is published once every `data` folder is rolled back. |
| `LATEST_NEVER_GOES_BACK` | `latest` is at least the newest minute that anyone had read. |
| `REFUSALS_ARE_JUSTIFIED` | The clock or the listener's other events explain each refusal. |
| `DOCUMENTED_ANSWERS` | Each event has one result, and each status code is a documented one. A refusal has its `reason`, an error its `detail`, a 429 or 503 its `Retry-After`, and a test cluster its header. An interval reaches 1.96 standard deviations each way. The Java client gives no `RETRY` before its deadline. |
| `VERDICT_TOTALS` | A node's totals hold no more than the answers that came from it, plus those that never arrived. |
| `RECOVERY` | Afterwards every node comes up, lost replicas are rebuilt, and every event gets a verdict within `--patience`. |

The judge allows for two things that a client cannot see. No verdict tells of a rollup's own caps, so where they may have refused a
listener's events on a key, the rollup may hold from none of them up to its `per_key`. And self-set caps may thin a listener who has spent 40 points and a third of the day's.
Large caps may refuse 0.03% of the events that had room, plus what chance explains, among listeners with over 120 events. Each also has a bound of her own.

Three more checks are about time. A starved machine can miss them, so under `--untimed`, which the tests use, a miss is only printed:

| Reported as | Target |
|---|---|
| `SERVICE_IN_TIME` | When the checker kills or pauses one node, or triples the load, acknowledgements resume within 3 s, the release is at most 5 s late, and reads succeed on another node. |
| `RETRY_IN_TIME` | A node that runs throughout answers within 8 s, and the Java client within 2 s of its deadline. |
| `TOTALS_KEPT` | A node's verdict totals keep every answer that it outlived by 3 s, unless its disk was lost. |

Waits and totals are judged on up to eight nodes. The checker probes each five times a second to learn when it ran, and creates an ingest
token for it, which it revokes at the end.

The command exits with 1 on a violation or a miss. Its last line is JSON, in which `violations`, `violated`, `missed` and `examples` say what went
wrong. Look also at `events_acknowledged`, `values_checked` and the other counts of evidence, since a check that had none has shown nothing.
`acknowledgements` and `releases` say how the service suffered. A batch's wait ends at 12 s, when the client gives up, and a stall lasts while any batch waits over a second.

## Running it on one machine, and with faults that last

    bench/run faults --seed 4 --nodes 5 --duration 10m
    bench/run faults --mode noisy --faults KILL_ALL,OLD_DISK --config bench/faults/squared.toml

This starts a cluster, strikes it with one fault after another, and last rolls every disk back. `--help` lists the faults, among them a slow node,
a clock's jump, a changed lateness and a missing catalogue. As root, it puts nodes on ext4 volumes that can fill, hang or lose their unsynced writes. `FaultsIT` is a short form.

The default mode has a test clock and no noise, so counts are checked exactly. `noisy` adds real noise, and `real` the real clock as well.
The default settings, `bench/faults/spaced.toml`, have fixed caps of 120 points, estimates and two rollups. `large.toml` has large caps.

`bench/network-faults` puts five nodes in network namespaces, cuts links both ways or one way, slows them, drops packets and kills nodes.
While it runs, start any other checker under `unshare -m`, or those namespaces keep that checker's volumes mounted.

A cluster can pass those runs by waiting. An *ordeal* is a defect that lasts 80 s or more. Meanwhile events must get
verdicts and minutes must be published with no operator, and `status` must not advise giving up data. It needs root and nftables, and `OrdealsIT` is a short form.

    bench/ordeals --ordeals DROPPED_DIALS+MIDNIGHT,FAILING_WRITES+RESTART,STUCK_NEWCOMER
    bench/ordeals --ordeals CUT_LINK+MOVE --nodes 6 --config bench/faults/cells.toml

| Defect | What happens |
|---|---|
| `HUNG_DISK` | Every write of one node waits. |
| `FAILING_WRITES`, `FAILING_READS` | Every write of one node fails, or every read and write. |
| `CUT_LINK` | Two nodes' calls to each other are dropped. |
| `DROPPED_DIALS` | All calls to one node's peer port are dropped. |
| `STUCK_NEWCOMER` | A node joins, and its disk hangs once shards move. |

Each may come beside `MIDNIGHT`, a `MOVE` or another node's `RESTART`, or begin while that node is down (`RESTART_UNDER_WAY`).

## Running it against a cluster, and under load

Cause the faults yourself, and end them within `--duration`. The checker follows nodes as they come and go, and prints
each stall and each minute's lag. Other traffic does not disturb it, but mind these points:

- The settings must not change during the run. Self-set caps therefore need `caps.expected_events`, and must not cross midnight.
- The checker moves a test clock itself, so run only one against a test cluster. On the real clock, its machine must be within 5 s of the true time.
- It cannot tell an emptied, full or slow disk from a crash that lost too much. So it only lists verdict totals that shrank, under
  `lost_perhaps_with_a_disk`. Compare those with your log of faults. Give `--untimed` if its own link is lossy.
- The record stays in memory, so allow about 1 GiB of heap for each million events.
- On a machine without Maven's repository, copy `bench/target` and `bench/faults/broker/target` there, and use `bench/run --built`.

The record limits the checker to some thousands of events a second. `--bulk` adds listeners of the
[shape `tidewell`](../generator/README.md) at any rate, through four Java clients. Allow them a core for each 500,000 events a second.

    bench/run faults --dir check --rate 200 --bulk 300k:20m,900k:2m --bulk-scale 0.025 --fault-log faults.log
    echo "$(date -u +%FT%T.%3NZ) kill" >> faults.log      # as you cause each fault

For these events, [a sample of keys](../bench/README.md#what-the-reports-check) is compared with the verdicts. A difference is a
`P2_EXACTLY_ONCE`, and so is an event that has no verdict after `--patience`. Waits run from when an event was due, so they include the
backlog that a fault leaves. `logged_faults` has the worst wait and lag from each line of the log until the next. A test clock here ends its
minutes when the real one does, and the lag then includes the request that moves it.

A checker that never fails proves nothing. `bench/planted/run` plants each patch in its folder, and expects the checker to name the broken promise.
The patches remove the restart gate, forget ids at midnight, and so on. The one that acknowledges before the sync needs root, the one for Kafka needs a broker's address in `BROKER`, and
`polling-storm` is beyond the checker. `PlantedBugsIT` fails if a bug no longer takes effect: the test that its patch names must catch it, or else the simulation.

## The scripted tests

Those marked † run only with `bin/test -Dlong`. The tests of full disks, power loss and links need root, and the clock test needs
`faketime`. Each is skipped otherwise.

| Subject | Tests |
|---|---|
| Idle shards, and late, early or wrongly timed events | `ExactCountsIT`, `VerdictsTest`, `LedgerModelTest`, `EventRulesTest`, `TimeFormatTest`, `IngestTest`, `CommandsIT` |
| Lost answers, resends and overtaken tries | `ExactCountsIT`, `DispatcherTest`, `LateTryTest`, `KafkaIT`† |
| Clocks that jump | `WrongClockIT`†, `VerdictsTest`, `SampledClockTest` |
| Kills, power loss and faulty links | `ExactCountsIT`, `NoisyClusterIT`†, `FaultsIT`†, `ReplicationTest` |
| Full disks and quotas | `FullDiskIT`†, `DiskGuardTest` |
| Torn and damaged files | `DamageTest`, `DamagedDayTest`, `ChecksummedFileTest`, `RecoveryTest`, `OutboxTest` |
| Faults that last | `OrdealsIT`†, `OrdealsTest`†, `SoakTest`†, `LastingFaultTest`† |
| A dead node while others restart | `DeadPeerIT`†, `ShrinkTest` |
| New, copied and rolled-back folders | `WithholdingIT`†, `SnapshotIT`†, `NewDiskIT`†, `CopiedFolderTest`, `FileIdentityTest`, `RosterOffersTest`, `WitnessTest`, `ControllerLeaderTest` |
| Moves, splits, drains and rolling restarts | `MembershipIT`†, `MembersTest`, `LedgerServiceTest`, `MissedSplitTest`, `PlannerTest` |
| Rolling upgrades | `UpgradeIT`†, `UpgradeTest`, `MaintenanceTest` |
| A flood with a bot and a hit track | `OverloadIT`†, `ProposerTest` |
| Counters that disagree, and faulty relays | `DisagreementIT`†, `RecoveryTest`, `CalendarTest`, `ShuffleTest` |
| Lost majorities, and the ways out | `LostLedgerIT`†, `WithholdingIT`†, `TotalLossIT`†, `WritingOffTest`, `HealthTest`, `ControllerBackupTest` |
| Erasure without a quorum | `LeaderlessErasureIT`†, `KeyErasureTest`, `FoldTest`† |
| Several days, in New York time with Arabic digits: listeners are erased, and disk, memory, threads and open files stay level | `EnduranceIT`† |
