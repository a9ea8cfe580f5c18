# A8: a raised lateness did not hold on the printed day

**Found by** a model that tested releases and settings, and had not written them.

**How it showed.** The lateness went from 1h to 24h. At 01:00 of the day that `config apply` had printed, events of three hours were `late`.

**Cause.** A ledger's horizon never went back, so it stood still until the longer lateness had caught up with it.

**Fix.** It goes back at that midnight, as far as the start of the day before, whose ids are all still there. A day's logged rules say whether it may, so that the logs of earlier
releases are applied as they were.

It held after a day of large caps only once [those kept their ids](A7.md). After such a day that 2.0.0 planned, the ids are gone and going back would count events twice, so the horizon stands.

**Cost.** An event that was `late` on the eve may count if it is sent again.

**Test.** `LedgerTest.aRaisedLatenessHoldsFromMidnightIfTheIdsOfTheDayBeforeAreKept`.
