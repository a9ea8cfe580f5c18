# O486: `recover` broke off after `abandon-past-day`

**Found by** a model that tested recoveries, and had not written them.

**How it showed.** With a healthy store, it offered only `skip-store-check`, and failed.

**Cause.** It looked while the cluster's first question to the store was still open.

**Fix.** After an order it waits that out, for up to a minute.

**Cost.** With a silent store, `skip-store-check` is offered a minute later.

**Test.** `WaysOutTest.theStoresFirstAnswerAfterAnOrderIsWaitedFor`.
