# R30: a lost connection to Kafka was told by a Java class's name

**Found by** `ConnectorIT`, which failed for it once on a busy machine: "Waiting for Kafka: org.apache.kafka.common.errors.DisconnectException".

**Cause.** That exception has no message, and comes in place of a time-out by chance.

**Fix.** It is told in words, and a wrapper that only repeats its cause is left out.

**Test.** `KafkaTest`.
