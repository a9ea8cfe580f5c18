# Copied folders, and what a backup may give away

Three leaks had one thing in common: a copy of the cluster's files was worth as much as the original.

| Leak | How it showed |
|---|---|
| A copied folder was put back | The same minute was published as 157 and then 156, under the same noise |
| A removed node's `node.json` | It opened the backup of a day whose secret was drawn after the node had left |
| A restore after a total loss | Epsilon was back at its first value, revoked tokens worked, and the budget left out the lost day |

These are questions of safety, so the options were weighed by argument and by tests. Nothing here was timed.

## Telling a copy

| A witness could record | Why not, or why |
|---|---|
| Its device, host or path | A reboot, a container or a remount changes them, and each false alarm costs a day. |
| Its change time | `chown -R`, which the install steps run, changes it. |
| One inode, chosen at the first start | Old bytes copied over the present file would keep it. |
| **A new inode and birth time at each write** | Chosen. File systems reuse inodes at once, which the birth time covers. |

Three cases slipped past that first design, and each has a test in `WitnessTest`. A cluster that had not published yet had no
witness, though it had a secret, so the file is now written at the first start. A restore that left the witness out looked
like a new node, so the data now carries a mark. A copy of hard links keeps the inode, so a replaced witness that has another
link is emptied. Snapshots of whole disks keep everything, and remain a limit.

A copy does not halt the cluster by itself. It only does not count toward the majority, and the first view that a majority has
vouched for heals it. While a silent node could still complete a majority, the leader waits.

## A deliberate move

| Command | Why not, or why |
|---|---|
| Before the move, mark the folder as movable | The marked folder could be copied twice, which is the leak again. |
| After it, on each stopped node | An operator who forgot would have lost the day at the first start. |
| **After it, once, on the running cluster** | Chosen. It is audited, and `status` can name it. The halt had to become reversible, so it is a *hold* beside the lost minutes, and a real rollback still stands. |

The witnesses adopt their identity before the log records the order. The other way round, a new leader in between would find
copies again and hold the next day too.

## A key that no node holds

| Key | Why not, or why |
|---|---|
| One derived from the day's secret | A restore after a total loss has no such secret. |
| A new key pair for backups | An existing cluster would need a step to install it, backups would stop until then, an operator's token could swap it, and the safe copy of `admin/` made at `init` would lack it. |
| **The authority's P-256 key** | Chosen. Every node has its public half, no node has the other, and operators already guard it. |

The cost is that one key both signs certificates and receives DHKEM encapsulations, and that it cannot be replaced. The nodes
never see a raw Diffie-Hellman result, only each file's derived key. That key is mixed with the cluster's secret, since
`ca.pem` is public and would otherwise let anyone make up a day.

## Merging the controller's record

Replacing the settings and tokens would make an old backup a way to undo a revocation. So a restore merges: revocations only
grow, the newer settings win, and each day costs what the dearer account says.

A recreated cluster has frozen its first day under the first epsilon before any restore can reach it. Replanning that day in
place would drop acknowledged events unasked, so it is withheld and the operator abandons it.

A daily job that runs before the restore would have overwritten the record with the recreated cluster's. The file is therefore
named after the start of the ledgers' history, which changes with each recreation and abandoned day, and a restore merges all
of them.
