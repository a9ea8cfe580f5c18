# A3524: a neighbour's ordinary deploy takes the mark from a dead producer's outage

**Found by** a model that had not written the code, in a test of the [watermarks](../watermarks.md).

**Promise.** "Every total and period that may lack events then reads `incomplete`" (`guides/on-call.md`). The design rejects the token as the source, since "one of four producers that share it could be down unseen".

**How it showed.** Two `send -` shared the default token. One was killed at 18:00. At 19:00 the other got SIGTERM and was started again. At 01:05 the dead one's 900 events were `late`. The day read 100 (100 to 119) for 1,000, with no mark and no incident.

**Control.** Without the deploy, the evening is marked.

**Cause.** A producer that ends on purpose is forgotten, so its successor is a newcomer, and takes the dead one's place. The journal admits this for "an unrelated newcomer". But any restart of any producer of the token is one, and the README's known issues do not name it.

**Idea for the fix.** Remember for some minutes that a producer of the token has ended, and let a newcomer take that place first. If the newcomer came before the end, give the dead one back.

**Script.** `A3524-neighbours-deploy-hides-a-dead-producer.py`.

**Fix.** A proper end leaves a vacancy for five minutes, which a newcomer fills before it replaces anyone. If the newcomer came first, the end gives the dead one back. Letting newcomers wait for a vacancy was tried, and marked minutes that had been sent. A restart that takes longer, or spans a change of the controller's leader, still passes for the dead producer's. It was never released.

**Test.** `SourceWatchTest.theRestartOfAnotherProducerDoesNotPassForADeadOnes`.
