# H3003: one failed `stat` at a start costs a sound replica its mark, and can stop its group for good

**Found by** a model that tested the start of 7.0.0, and had not written it. The code is that of 6.0.0. L3001 is its twin inside Ratis.

**Promise.** replication.md: "An unreadable file may be sound, and reads may be failing on other nodes too. So a replica gives it up only at a start, and only if the group can spare the replica."

**Trigger, rare.** While a replica starts, one `statx()` of its folder `data/raft/N/…/current` fails with `EIO`. That stops a cluster of one. In a cluster of three it must strike two nodes, as a shared disk's hiccup might.

**Steps.**

1. Start one node on a test clock, send 1,000 events, and stop it with SIGTERM.
2. Start it with a preloaded library that fails the second `statx()` of `data/raft/1/*/current`, and nothing else. With three nodes, stop all, and fail the third such call on two of them.
3. Kill the node, and start it without the library.

**Expected.** The replica fails, starts again, and the minute is published with all events.

**Got.** The log says that the folder "lacks synced entries", though every segment is there. `intact-N` is deleted, and `status` stays at "too few copies are intact", also after the sound restart. No release comes.
On three nodes, `admin recover` offered only `abandon-day`, which drops the acknowledged events; its text names `declare-lost` for copies that are gone. When it struck the controller's replica of a cluster of one, nothing answered `status` any more.

**How often.** 2 of 2 on one node, once on three, and once by chance in a run with random faults. The control, the same restarts without the failure, passed. So did failing any of the seven other calls on that folder.

**Cause.** `Directories.list` gives an empty list if `Files.isDirectory` is false, and that is false on any error. So `LogFiles.segments` finds no segment, and `LogFiles.recover` calls `mark.clear()`, without asking `isSpare` as `ReplicaFiles.setAside` does.

By reading, `Directories.filesUnder` likewise leaves a file whose `stat` fails out of a snapshot's manifest, and `IntactMark.load` lists its folder in the same way.

**An idea for the fix.** Let `Directories.list` open the folder, and give nothing only for `NoSuchFileException` or `NotDirectoryException`. Replace the other uses of `Files.exists`, `isDirectory` and `isRegularFile` that decide about data with a helper that throws when the disk does not say.

**Fix.** `Directories.list` opens the folder, and gives nothing only if it is missing. `filesUnder` goes by the attributes that its walk has read, which throws where it cannot. Other uses of `Files.exists` have not been gone through.

**Test.** `FailedListingTest` failed before.
