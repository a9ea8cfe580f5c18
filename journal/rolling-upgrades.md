# Rolling upgrades

**The problem.** Up to 3.0.0 every upgrade stopped the cluster, and had no way back. Peers had to speak the same revision, a node stamped its folder at its start, JSON refuses unknown fields, and a plan took the newest rules, on which an
older node throws. A restart of over a minute also started rebuilding.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How many versions | One level for the format, the messages and the rules | Three numbers allow combinations that nobody tests. |
| Unknown fields | JSON stays strict, and writers go by the level | Ignoring them would let an old controller drop a new field from the state that it logs, in silence. |
| Finalizing | Two steps: all folders are marked, then the level rises | With one, a node that goes back between its last report and the order runs the old release beside messages that it cannot read. |
| Where the level is kept | In the roster, believed only from a view | A node's first roster is made by its own release, so an emptied node of a new release would guess too high. |
| A mark of maintenance | Ends by itself | A forgotten one would leave shards with two copies for good. |
| A marked node's copies | They only store, once the other two decide | Three deciding copies make the node load at each start for nothing. |
| The trial release | Nine edits by pattern, compiled over the class path in seconds | A patch with context goes stale with every edit nearby, and a second Maven build takes minutes. |

## What the trial found

`bench/run upgrade` restarts a node ten times on a cluster of three, and passes 23:00 and midnight three times each. These figures come from a machine on which other work kept the load over three times its cores.

- With 200 events a second it found no violation, and the longest wait for an acknowledgement was 1.7 s. The target is 2 s.
- The old release's `admin upgrade finalize` failed on the answer that showed its own success, since that had the new field. It now reads that one answer leniently.
- A newer command's `config apply` would have logged the newer rules' numbers, which nodes that go back cannot read. That was found by reading; the controller now lowers them to the level's.
- Reading all 3,000 minutes again took longer than the rollout. Of the minutes that the clock leaps over, one an hour is now looked up, and the stream is still read whole.

A real 3.0.0 cluster of three on Btrfs was also stopped and started with 4.0.0. It raised no alarm, also after a remount, and `send` of 3.0.0 had its 200 events counted.

## What remains

- Nothing fails yet if a release changes a message or a file and forgets the level. Once format 4 is settled, its folders belong in `cli/src/test/formats`, and the trial should run the last released jar beside the present one.
- The sizes at which a ledger cuts its rows into chunks are constants, and enter a hash chain. They must become part of a day's rules before any release changes them.
- The trial has run on three nodes of one machine, under light load and on a test clock. It has not run zone by zone, with cells, with the ledger that judges once, or on the real clock, where hand-overs avoid the seconds around a seal.
- Going back has been tried only from a release that changes no log entry of a ledger and no counter file.
- `ReplicaNotWorking`, `NodeDown` and the other alerts do not know of maintenance.
- The simulation has no maintenance and no second level.
