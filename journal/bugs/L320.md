# L320: a new `--where` group began at another group's offsets

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** An operator set the offsets of the default group. A first connector with `--where` then began there, read none of 200 plays, and succeeded.

**Cause.** Such a group inherited the offsets that 2.0.0 had committed under the default group's name. It knew them by their lack of a mark, but Kafka's tools write none either.

**Fix.** No group inherits offsets. Nothing tells the two kinds apart, and reading again is safe.

**Cost.** A connector with `--where` that comes straight from 2.0.0 reads its topic again, as `duplicate` or `late`, unless its offsets are set first.

**Test.** `ConnectorIT.aNewGroupWithConditionsIgnoresTheOffsetsThatWereSetForAnother`. It has the steps of the test that demanded the inheritance, which had set its offsets as Kafka's tool does.
