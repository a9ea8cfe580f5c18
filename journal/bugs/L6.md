# L6: records that Kafka deleted unread were in no total

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** 200 of 470 records were gone, and the command succeeded.

**Cause.** Kafka's client moved to the earliest offset by itself.

**Fix.** The consumer never picks an offset. `Positions` stops the command at a gap, or, if refusals are kept, stores one for it and counts it as
`deleted`. A group's first offsets are committed too, so that a partition which was empty shows its gap.

**Cost.** Without `--refused` a gap stops the connector until the operator gives that option. The total counts offsets, so transaction markers and
compacted records are in it.

**Tests.** `ConnectorIT.recordsThatKafkaDeletedUnreadStopItOrAreReported`. `KafkaIT` expected the log line and exit code 3, and now expects the total
and 1.
