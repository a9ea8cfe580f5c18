# N2205: a stopped import left raw events on the disk

- **Found by.** A model tester of 6.0.0.
- **How it showed.** After SIGTERM to all of the command's processes, an object's copy stayed in the temporary folder.
- **Cause.** Only a second process deleted it, and that ended too.
- **Fix.** The copy has no name, so it goes with the process. The janitor of a throw-away node starts before any key is written, and outlives SIGTERM.
- **Cost.** None. SIGKILL to all processes at once still leaves the node's folder, with hashed listeners and the hash's key, until the next run deletes it.
- **Test.** `ImportInputTest.anObjectsCopyHasNoNameOnTheDisk` and `OfflineIT.aKilledReplayLeavesNoNodeAndNoSecrets`.
