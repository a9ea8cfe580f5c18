# L3001: one failed listing of a replica's folder deletes its sound log, and the replica goes on as intact

**Found by** a model that tested the start of 7.0.0, and had not written it. The code is that of 6.0.0.

**Promise.** An acknowledged event is counted exactly once. faults.md lets disks fail, and replication.md says that a group "should stop rather than go on without those entries",
and that a replica gives up a file that it cannot read only "if the group can spare the replica". O262 made a lack of file descriptors no damage.

**Trigger, rare.** One `opendir()` of `data/raft/N` fails while that replica starts, or starts again inside a running node, and the calls around it succeed. A process that is short of descriptors for moments does that.
Data is lost where every holder of the entries is hit, so most easily in a cluster of one. A single node of three was not tried alone.

**Steps.**

1. Start one node, or three, on a test clock with `epsilon = 1e7`. Send 1,000 events of different listeners on one key. All are acknowledged.
2. Stop the nodes with SIGTERM. Start them with a preloaded library that fails the *second* `opendir()` of each `data/raft/1`, `data/raft/2`, … with `EMFILE`, and nothing else.
3. Move the clock on a minute, read the key, and send the same events again.

Without a library or a restart: on one node that takes a few events a second, set the real `RLIMIT_NOFILE` to 10 with `prlimit` for up to 2 ms, about every 15 ms. Within about two minutes a log is gone.

**Expected.** 1,000 published and 1,000 duplicates, or a cluster that waits.

**Got.** The minute is published with 0. All 1,000 resends are `counted` again, so the listeners' spent points are forgotten too. `status` names no problem.
If the replica starts once more before it has logged as many entries, it logs `lacks synced entries`, and a cluster of one stays at "no member holds the group's state".
When it struck the controller's replica, the cluster halted as rolled back, and 58 published minutes gave 503.

**How often.** With the library, 2 of 2 on one node and 2 of 2 on three. With the real limit, 3 of 3. The control, a restart without the failure, passed on both.

**Cause.** `RatisRun` starts Ratis with `StartupOption.RECOVER`. Ratis's `StorageImplUtils.getExistingStorageSubs` lists the folder with `File.listFiles()`, which gives null on any error, and takes that for an empty folder.
`Op.run` then calls `format()`, whose `clearDirectory()` deletes `current/`: the segments, the vote and the days' keys. `ReplicaFiles.recover` has compared the log with `intact-N` before that, so the mark still vouches.
`EntryLog.openImpl` opens the empty log without comparing it again. After a restart within the process, `Gate.adopt` even lowers the floor that remembered the entries.

By reading, `Directories.list` is a twin: it gives an empty list whenever `Files.isDirectory` is false, which a failed `stat` is too.

**An idea for the fix.** Never let Ratis format: give it a storage whose `initialize` only locks, or keep the log and keys outside the folder that it clears.
Let `EntryLog.openImpl` fail unless the log ends at the entry that the recovery found. Let `Directories.list` give nothing only for `NoSuchFileException`.

**Fix.** `RatisInjector.plugStorageInto` opens the group's folder by its name, so Ratis never lists the parent. It then formats only a folder whose `current` is missing or empty, which it reads with calls that throw.
`Directories.list` gives nothing only for a folder that does not exist.

**Left.** Ratis asks `File.exists` of the vote and of `current`, so two failed `stat` calls in a row, followed by a deletion that works, would still format. Those need no descriptor, and no such fault was made.

**Tests.** `SoleMemberTest.aFolderThatCannotBeListedKeepsItsLog` and `FailedListingTest` failed before. They take root's capabilities from one thread, so that permissions can make a listing fail.
