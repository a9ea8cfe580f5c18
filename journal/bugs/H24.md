# H24: one fast clock stopped every producer whose token had an expiry

**Found by** a model that tested the core under faults and had not written it.

**How it showed.** One node's clock was a day ahead, and the token had 12 hours left. That node refused it and kept leading its shard, so `send` got no verdicts.

**Cause.** Each node judged an expiry by its own clock. A slow one would likewise have honoured an expired token.

**Fix.** At each heartbeat a node notes the time on which its group's clocks agree, and carries that on by its steady clock. HTTP, the stream and the ingest port all use it.

**What was left.** A node used its own clock until its peers had first answered: see [A53](A53.md).

**Cost.** None.

**Test.** `HealthTest.aTokenExpiresByTheAgreedTimeAndNotByOneWrongClock`.
