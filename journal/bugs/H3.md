# H3: one cut link in a cell stopped a producer's shards

**Found by** a model that checked a record of clients' requests under faults, and had not written the client.

**How it showed.** A producer whose door was at one end of the link got no verdicts from the shards that the other end led.

**Cause.** A door is left only if it reaches no node at all, and the leader was reached through it alone.

**Fix.** That of H27: the usual way here is the door.

**Cost.** As there.

**Tests.** `DetourTest.aCutLinkBehindADoorIsGoneRound`.
