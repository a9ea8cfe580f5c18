# L31: `auto.offset.reset=latest` made the connector skip records

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** A partition without a committed offset lost what came while the connector was away.

**Cause.** The setting was a default, and the file could override it.

**Fix.** `send` refuses any value but `earliest`.

**Cost.** A group that is to start elsewhere needs its offsets set with Kafka's tool.

**Tests.** `ConnectorIT.recordsThatKafkaDeletedUnreadStopItOrAreReported`, at its end.
