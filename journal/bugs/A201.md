# A201: `late` and `capped` could hide that an event had counted

**Found by** a model that read the journal and the manual of 4.0.0.

**How it showed.** By reading. An event whose answer was lost is `late` once its day is erased, exactly like one that never counted. And the page on events called `capped` a plain refusal, though hourly and daily rollups and the watch list may count such an event.

**Cause.** The ids must go for privacy, so no ledger can know. But it does know that it cannot, and did not say so. The rollups' own caps are by design, and two pages left them out.

**Fix.** A late event of an erased day has `may_have_counted` and a reason of its own, over HTTP and in both clients. On the wire it is a move of the minute on a `late`, which readers of 4.0.0 pass over. A new verdict code would have made them fail. The pages on `capped` now agree; its verdict is unchanged.

**Cost.** A byte for each such event. A leader or a gateway that still runs 4.0.0 gives no mark.

**Tests.** `KeyErasureTest.lateSaysWhetherTheEventMayHaveCountedOnAnErasedDay`, `VerdictsTest`, `IngestTest`, `test_retries.py`.
