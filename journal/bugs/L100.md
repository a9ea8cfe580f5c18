# L100: a topic that was made again could stay unread

**Found by** a model that tested the fix of [L34](L34.md), and had not written it. The twins were found by reading.

**How it showed.** A connector was paused while its topic was made again, with exactly as many records as it had read. It read none of them until another came, by when they can be `late`.
With `--until-end`, a shorter new topic kept it waiting for the old end, and a new topic that its last commit found was not read.

**Cause.** The topic's id was asked for only before a commit, and an idle connector has none. The ends were taken once.

**Fix.** An idle connector asks too. After a change the ends are taken again, and the reading goes on.

**Cost.** One request a second from an idle connector. While Kafka is away, a stop can take 5 s longer.

**Tests.** `ConnectorIT.anIdleConnectorNoticesANewTopicOfTheSameLength` and `untilEndGoesByTheEndOfATopicThatWasMadeAgain`. No test hits the last commit.
