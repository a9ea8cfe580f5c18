# Brokers without topic ids or DescribeConfigs, and a provider's 429

**Found by** a model that hid those features of a real broker behind a relay, and mocked Auth0.

| Showed | Cause | Fix |
|---|---|---|
| After an upgrade of the brokers the connector went back to offset 0, and reported a gap. | The zero id was compared like any other. | It stands for any id, in a running connector and in the bookmark. A real id is never replaced by it. |
| Without ids, a topic that was made again lost records in silence. | Nothing shows the change. | A notice at the start. Reading the last record again before each commit could show it, but not once retention has deleted that record. |
| The connector did not start without DescribeConfigs. | Only a lack of rights was expected. | The same note as for that. |
| `login` polled four times a second after `slow_down` with status 429. | The node called 429 an outage, and the command repeats a 503 every 250 ms. | For a device, 429 means to slow down. In a real outage the tries keep the polling interval. |

**Test.** `TopicIdentityTest` and `SignOnTest.aDeviceIsToldToSlowDown`.
