# A8: a raised lateness did not hold on the printed day

**Found by** a model that tested releases and settings, and had not written them.

**How it showed.** The lateness went from 1h to 24h. At 01:00 of the day that `config apply` had printed, events of three hours were `late`.

**Cause.** A ledger's horizon never went back, so it stood still until the longer lateness had caught up with it.

**Fix.** It goes back at that midnight, as far as the start of the day before, whose ids are all still there. A day's logged rules say whether it may, so that the logs of earlier
releases are applied as they were.

**What is left.** After a day with large caps the ids behind the horizon are gone, and going back would count their events twice. There the horizon still stands until the new lateness reaches it.

**Cost.** An event that was `late` on the eve may count if it is sent again.

**Test.** `LedgerTest.aRaisedLatenessHoldsFromMidnightIfTheIdsOfTheDayBeforeAreKept`.
