# L88: a killed `--where` connector left no first offset

**Found by** a model that tested the clients, connectors and reads and had not written them.

**How it showed.** A new connector skipped 50 records and was killed. 10 plays came and were deleted. The restart exited with 0, and the plays were in no total.

**Cause.** First offsets ([L6](L6.md)) waited for the next turn to commit, and there was none while `--where` had skipped every record. A topic that was
made again under a running connector got no first offsets either.

**Fix.** `Offsets` commits first offsets at once, also those of a topic that was made again, and takes its turns whether or not the options are in doubt.

**Cost.** One more commit when a partition is first read.

**Tests.** `ConnectorIT.aConnectorThatIsKilledWhileItSkipsEveryRecordReportsWhatIsDeletedAfterThose` and
`aTopicThatIsMadeAgainGetsFirstOffsetsThoughEveryRecordIsSkipped`.
