# L16: two old copies of folders passed the gate together

A known limit. A model that tested replication, and had not written it, showed it with real nodes.

**How it showed.** While n3 was down, n1 and n2 acknowledged events, and both got their `data` back from just before. 300 of 600 were published, and `status` was clean.

**Cause.** The `intact` mark was an empty file, which a copy has too.

**Fix.** The mark records its own inode and birth time, as the witness does, and a copy does not count as intact. Two other ways of copying keep the inode. Writing old files over the present ones
leaves the present mark, whose name shows that entries are missing ([L17](L17.md)). A hard link is spoiled at the original's next sync.

If a copy simply counted as emptied, a cluster whose folders were all moved would have no controller to take `declare-moved`. So the controller passes on copies once every voter has answered, and its
replicas stay unmarked until its log holds the halt. A halted cluster's ledgers go on from copies too, since counters may need their rows for minutes that are published, and they take no events.
A ledger on copies in a cluster that is not halted waits for `declare-moved` or `declare-lost`.

The first version halted again when a replica asked just after `abandon-day`, which the simulation found. A halt now covers its leader's whole term.

**Images of whole disks.** Let S be everything that the nodes which answer can read: blocks, inodes, birth times. An image gives back exactly the S of an earlier moment. A power cut at that moment gives the same S, and then the group must
go on. Clocks do not help, since an outage may be of any length. So no rule on those nodes can stop in one case and go on in the other. It takes a spared node that saw the later entries, which the gate already asks, or a counter outside the disks.

**Cost.** Copying `data/` to another disk on most nodes at once, or on a cluster's only node, now needs `declare-moved`. So does a damaged mark on a lone node. The marks of formats 1 and 2 have no identity, and are believed once.

The fault checker had copied all nodes' `data` at once, to volumes and back, to cut their power. It now moves one node at a time, and restarts them on the volumes that lost power.

**Tests.** `CopiedFolderTest`, `IntactMarkTest`, and `WithholdingIT.oldCopiesOfMostDataFoldersHaltTheCluster`. The Raft tests' old disks now imitate images, so that they still test the gate's own rule. The simulation and the fault checker still put back copies of files, and so no longer stand for images.

## The originals of moved folders

A model that tried to break this fix, and had not written it, moved folders one at a time and then started the originals. They keep their identity, so they counted as intact, and 200 of 500 events were published.

Files that begin to vouch for a replica now take a higher number than any that it had, and have the other members record it in their marks before its gate opens. A replica whose number is lower than another knows counts as a copy.
The last original to be left knows of the others' successors, but nobody present knows of its own. So a group of three or five stops. A group of two would go on from that last one, so it now waits if both have restarted and one is retired. That also stops a pair
in which only one original came back, until it is emptied or declared moved.

A group of one cannot tell, nor can folders that were all copied at once. Copying runs none of this program, and what the copies do later is written to the copies. So the originals hold exactly what a
stopped cluster holds, which must go on.

**Test.** `CopiedFolderTest.theOriginalsOfMovedFoldersCountAsCopies`.

## The argument, checked

A model that had not written it found it sound for what it says, and wider than that in use. It needs the nodes to read the very same S, and two kinds of rollback do not give that:

- A snapshot that is a volume of its own has another name. That was [G2](G2.md), and is fixed.
- A witness of 1.0.0 records no identity, but is replaced whole every minute. So a copy that kept its times was born after it was last written, and now does not vouch (`WitnessTest.aCopyOfFormatOneThatKeptItsTimesDoesNotVouch`).

The rest is a stated limit. It has no fix on the nodes, but one outside them: a record in a store that is not rolled back with them.

**In 7.0.0** producers are that record: see [receipts](../receipts.md). What is left is a rollback that no running producer has seen the other side of. `ReceiptsIT.soDoesTheNextRunOfACommandThatHasSentEvents` is the expected failure.
