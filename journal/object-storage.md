# Object storage

**The problem.** A trial of 3.0.0 destroyed three nodes at 10:29. The morning was in no backup, and reads of it were gone for good. Old days lay on the nodes three times over, and disk images that were put back were taken for a power cut (L16).

None of the options below was timed against another. They were chosen by what can go wrong.

## Who moves the data

| Option | Judgement |
|---|---|
| One node runs `admin backup` on a timer | All bytes pass through one core, both ways, and an open day has no archive to export. |
| Each holder decides for itself, by listing the store | Three listings a shard and minute, and no moment at which a release is known to be whole. |
| **The controller's leader asks one holder of each shard, and writes an index and the plan last** | Chosen. The plan's existence is the commit, and uploads and restores run on all nodes at once. |

An open day's log only grows, so a holder sends what it has gained. Copies differ in their bytes, since they merge runs at different times, so another holder starts a file of its own.
One object for each minute would make a restore ask for 1,440 a shard. Overwriting a growing last piece would let a delayed write undo a later one. So pieces have fixed offsets, and the short last one has its length in its name.

Deleting the files that an index does not name was dropped on paper: two leaders that overlap could each delete the other's. Only logs are deleted, once a closed checkpoint exists, and archives only with their day.

## Keys

Backups are sealed so that no node opens them, but nodes must read an offloaded day. So counts are encrypted under the day's secret, and only the plan that holds the secret is sealed for the authority.
That also made restoring cheap: the command sends one small file a day. The cost is that a removed node which still has the store's keys can open the days whose secrets it saw.

## The witness

Waiting for the store at each release would put another service into the release's path. The salt's keepers already tell when most of the controller's processes have died, which any rollback causes.
So the store is asked exactly when a new salt is needed, and no new state is logged. The mark is written when a release is agreed, before it is published, but nothing waits for it. A rollback to after the last mark is not seen.

## The client

Amazon's client with the JDK's `HttpURLConnection` is 9 MB of jars, with no Netty, and none of it is loaded until a store is used. MinIO's would bring OkHttp. Left alone, Amazon's asks the metadata service for
a region, credentials and, in one mode, its defaults, so all three are always given.

## Left open

- A look-up asks a second and third copy after milliseconds, so all three fetch an offloaded shard.
- Nothing reads the store's objects back on a schedule. They are checked by MD5 when written, by size before a day leaves the nodes, and in full when fetched.
- The simulation has no store.
