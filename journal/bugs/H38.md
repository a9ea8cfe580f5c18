# H38: archiving failed with "Already closed"

**Found by** a day's run on real machines, where it was not traced and was listed under H23. The simulation's ordeals repeated it, with a disk that hung across midnight.

**Cause.** A counter copy that moves away unmaps its day's log at once, while the archive of that day may still be written from it. The error ended the round for the node's other shards too.

**Fix.** Archiving drops its draft if the day has gone meanwhile. The same error for a day that is still held is thrown as before.

**Cost.** None.

**Test.** `OrdealsTest`, a hung disk at midnight with four nodes or more.
