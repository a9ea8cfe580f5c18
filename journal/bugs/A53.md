# A53: a node went by its own wrong clock, for tokens after a start and for `Hushcount-Clock`

**Found by** a model that tested the core, and had not written it.

**How it showed.** With one clock 100 days ahead, its node gave 401 to a valid token just after each of five starts. Its `Hushcount-Clock` was always 100 days ahead.

**Cause.** The agreed time fell back on the machine's clock until the peers had answered, and the header never asked for it.

**Fix.** Until they answer the time is unknown, so a token with an expiry gets 503, as in [S35](S35.md), and so does `/v1/releases/latest`. The header has the later bound of the time,
so that a stall never looks live. Verdict totals go by the same time. A node without a view still gives its own account to a token that its own clock lets in, and calls none bad.

**Cost.** Those 503s last until the first report after the peers' first answers.

**Tests.** `AgreedTimeTest` and `HealthTest.theClockHeaderHasTheAgreedTimeAndNeverTheNodesOwn`.
