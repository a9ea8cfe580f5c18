# R31: a row of over 1 MB stops `export --kafka`

**Found by** a model that went to the documented limits, and had not written the code.

**How it showed.** One id with 1,000 catalogue records of two 600-byte values made a row that Kafka refused, at every start. The message was clear, and nothing was lost.

**Not changed.** The limit is Kafka's, and the user can raise it. Cutting the details would make the topic's rows differ from the downloads'. [The manual](../../docs/kafka.md#releases-to-a-topic) now names the two settings. There is no test.
