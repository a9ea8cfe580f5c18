# Restarting beside a dead node

## The problem

The [restart gate](restart-gate.md) has a replica of three hear from both others. So with one machine dead, one clean restart of another
stopped the cluster for good. The controller was gated too, so no `admin` command worked, and the runbook led to abandoning the day,
with two disks intact.

## Options

| Option | Verdict |
|---|---|
| Trust a disk after a clean stop, by a mark | A copy of a stopped node's disk has the mark too, and is the likeliest kind of old disk. |
| Trust a disk once the peer has been silent for long | The silent one may hold the only other copy of an entry. This is the loss that the gate exists for. |
| Let a running leader vouch for the restarted replica | The other two may have elected a later leader behind a partition, and it would not know. |
| The controller shrinks the placement | It is one of the groups that stop, and the left-out node would delete its copy. |
| **The leader takes the silent member out of the voters, through the log** | Chosen. The gate's rule is unchanged: of two voters, the other holds every commit. |

The price cannot be avoided. For `a` alone to vouch for `b`, nothing may be committed on `b` and `c` alone. So while shrunk, `c`'s return does not
make up for `a`'s death. That is why the wait is 14 s, longer than a normal restart, and why growing back waits for neither the controller nor a calm moment.

## Only one member is ever left out

The first idea for the controller's five was to shrink to whoever lives, down to three. Then two disks would commit where three had. Reads of the
view, which ask any three of the five whether their logs have anything newer, would also miss commits. Going from five to four keeps the majority at three,
and is enough: with two dead, a restarted replica of four needs two others, and has them.

## The stop

A stopping node asks whether it would pass the gate if it returned now, by the *others'* logs, and asks the leader to shrink until it would. Its own
log is not enough. A leader can hold the final configuration while its follower has only the joint one, which still names the dead node.

## The operator's command

A node without a controller cannot know whether a token was revoked, so `declare-dead` uses a node's certificate, as `declare-controller-lost` uses its folder.
The order lasts 8 s and the command repeats it. A lasting one would cover a later fault, and so trust a disk unasked; and ledgers open only
once the controller runs, so they would miss a single one.

For a shrunk group that loses a voter, `continueAlone` existed. But it commits on one disk until the next member has joined. The survivor now
writes a configuration of itself and the left-out member.

## Found on the way

- A replica that hears enough members but no leader raises the others' term, to be safe from a silent leader. A left-out member that returns
  needs only one answer, so a slow handshake with the leader would have cost an election. It now waits 1.9 s for the leader first.
- The docs promised safety while "a minority" of disks is old. With five, two old disks and one silent node can hold all three copies of an entry.
  The soak test had always said one disk at a time, and the docs now do.
- A move could only end or be called off when the group's voters equalled one of its two sets. Both tests now allow for a left-out member.
