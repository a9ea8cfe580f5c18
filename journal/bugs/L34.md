# L34: a topic that was made again lost its first records

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** A connector that was paused meanwhile went on at the old topic's offset: 200 of 300 counted.

**Cause.** A consumer keeps its position whatever the topic's id.

**Fix.** The id is asked for before each commit. If it has changed, the pending offsets are dropped and the topic is read from its start.

**Cost.** One more request a second, and one more connection. What the old topic held unread cannot be known, and is in no total.

**Tests.** `ConnectorIT.aTopicThatIsMadeAgainIsReadFromItsStart`.
