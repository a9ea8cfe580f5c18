# L97: one wrong read cut the sound rest off a day's log

**Found by** a model that read the code. Another one showed it and fixed it.

**How it showed.** One byte of every copy's log read wrong at a start. The ledgers still had the next minute's rows, but not the later ones. The copies saved that minute, and the published minutes after it were gone.

**Cause.** A bad header looks like the end of a torn write, and the next checkpoint cuts off whatever follows. [L85](L85.md) kept only logs of which nothing could be read.

**Fix.** If a log ends before the newest release and has more bytes, it is set aside, and the copy goes on from a copy of the part that it read. It is taken back as in L85.

**Twins.** A kill while a log is being mapped leaves it padded to 256 MiB or more, and it then replaced a longer one that was set aside. Their lengths are now compared without zeros at the end.
And a log stayed aside until the next release if a peer's whole log had replaced it, which once failed L85's test. It is now deleted when that one is loaded.

**Cost.** A copy that lags with a torn checkpoint copies its log once, and waits until its disk has room for twice that.

**Tests.** `RecoveryTest.logsThatSeemedToEndEarlyAtEveryStartAreTakenBack` and `ShardDirectoryTest.aShortLogThatAKillLeftPaddedDoesNotReplaceTheOneSetAside`. Both fail without the fix. It was not shown on real nodes.
