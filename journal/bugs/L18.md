# L18: rot in an outbox file was vouched for by the next snapshot

**Found by** a model that followed up other testers' leads, and had not written the outbox.

**How it showed.** One bit of a `.chunks` file changed on a node that had restarted. Its next snapshot passed every check, and both other nodes were refilled
from it. No sound copy of the rows was left.

**Cause.** A file that was found in a snapshot had no checksum in memory, so the next manifest made one from the bytes on disk. A twin: a file with its true checksum
could rot too, and each new snapshot linked it again, so no peer could ever copy one.

**Fix.** The checksum is carried from manifest to manifest. Files that pass from one snapshot into the next are read against it in turn, one in a minute ([H94](H94.md)). If one differs,
the replica restarts, finds its snapshot damaged, and is refilled.

**Cost.** Up to 8 MiB of reads a minute for each replica. Rot that an earlier release has already sealed in is
still seen only when a counter reads that slice.

**Test.** `LedgerMachineTest.rotInAnOutboxFileFailsTheNextSnapshotAndIsNeverVouchedFor`. That class and `OutboxTest` now seal a snapshot before they restore it, as a replica does.
