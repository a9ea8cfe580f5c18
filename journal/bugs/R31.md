# R31: a row of over 1 MB stopped `export --kafka`

**Found by** a model that went to the documented limits, and had not written the code.

**How it showed.** One id with 1,000 catalogue records of two 600-byte values made a row that Kafka refused, at every start. The message was clear, and nothing was lost, but no later release reached the topic.

**Cause.** A row joins the details of all its id's records, and went to Kafka whatever its size.

**Fix.** A row that is larger than the producer's `max.request.size` has its long details cut to 1,024 characters and `…`. The header `hushcount-cut` names them, and the export warns once. Keys and counts are never cut.

**Cost.** Such a row's details differ from a download's, unless Kafka's limits are raised. The topic's own limit is not asked for, since that needs a further permission. So a topic that takes less than `max.request.size` can still stop the export, with Kafka's message.

**Test.** `TopicExportIT.aRowThatIsTooLargeForKafkaHasItsDetailsCutUnlessTheLimitsAreRaised`, on a real broker.
