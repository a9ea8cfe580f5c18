# A11: an idle client refused events for a dropped field

**Found by** the model that wrote the client, which listed it as open.

**How it showed.** In the client's simulation, an event without a field that was dropped a second before got a final `INVALID`.

**Cause.** The client judged by its route, which it renews once a minute, and no ledger ever objects to a field too many.

**Fix.** `FieldCheck` holds such events until three nodes have been asked after they came. The newest route decides.

**Cost.** Their verdict takes a round trip, up to 0.25 s more beside a silent node, and waits through an outage. A producer with invalid events asks
for the route up to 30 times a second.

**Tests.** `DispatcherTest.anIdleClientAsksBeforeItRefusesAnEventForAFieldThatWasJustDropped`.
