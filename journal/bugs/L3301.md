# L3301: A power cut soon after a move to other disks destroys the cluster

**Found by** a model that had not written the code, in a recorded run with a move and a later power cut.

**How it showed.** Three nodes were moved by the steps of on-call.md: stop them, copy the folders with `cp -a`, delete the originals, start them, and order `declare-moved`.
The cluster then acknowledged events and published a minute, and `status --wait` passed. Then all three lost power.
None came back. Each set the controller's snapshot aside (".label is damaged: it ends early"), and then its whole log ("the entries before it are missing").
`status` says "no member holds the group's state", and every read gives 503. A ledger's snapshot was lost in the same way. The originals were gone, as the manual orders.
It showed in both tries, once under load on four nodes and once by the script.

**The window** lasts until the system writes the copy back. That is about 30 s by Linux's defaults, and ten minutes on the test machine. The cuts came 43 s after the copy. On idle cores the steps take under 25 s.
The manual does not ask for a `sync`.

**The promises.** FLT4: power loss on all nodes loses nothing acknowledged, and needs no operator. Also REL16, OPS9, B1 and B2. No assumption of the fault model is broken, since no disk reported these files as synced.

**The control.** With `sync -f` after each copy, the cluster comes back by itself and reads 1,000.

**The cause.** A node takes the files that it finds in `data/` for durable, and builds on them. `CopiedFiles.sync` covers only the configuration and certificates, though it says that "a copy is seldom synced".
`LogFiles.recover` syncs the log's folder, but nothing syncs the snapshot that the log continues. The counters' saved days and the catalogue seem to have no such sync either.

**An idea for the fix.** A node already knows that its folder is a copy. It should then sync all of `data/` before it vouches, votes or reports. A plain `syncTree` of `data/` at every start costs little when nothing is dirty.

**The script** is `L3301.py`, beside `cluster.py`. `--control` syncs the copies. `--one-by-one` moves the nodes in turn.

**Fix.** A node syncs all of `data/` before it opens anything, unless `data/settled` holds its own identity, which no copy of that file does. A sync at every start would ask the disk once for each file of each retained day.

**Cost.** The first start after a move, or after the upgrade, waits for that sync. It was not timed. Files that are copied into a folder without replacing that note are not covered.

**Test.** `CopiedFilesTest.soDoesMovedDataWithItsNote` fails without the sync. The script and its control pass.
