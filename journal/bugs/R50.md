# R50: records that a connector had skipped were called deleted before they were read

**Found by** a model that tested the clients, connectors and reads and had not written them.

**How it showed.** A run with `--where` skipped 50 records and committed nothing. After Kafka deleted them, each run failed, and new plays were not sent.

**Cause.** Offsets are held back until a run has seen an event, in case its options are wrong, and nothing kept how far it had read.

**Fix.** A held offset is committed again where it stands. Its metadata (`Mark`) has a digest of the options and the first unread offset. For the same
options a gap begins there. For others it begins at the offset, since they might have found events.

Trusting the options once the group has commits would not do: a named group's `--where` may have changed, and a group may never have seen an event.

**Cost.** While offsets are held and records come, one look-up and one commit a second. The group's lag still counts the held records, and a restart reads them again.

**Test.** `ConnectorIT.recordsThatWereReadAndHeldBackAreUnreadOnlyToOtherOptions`.
