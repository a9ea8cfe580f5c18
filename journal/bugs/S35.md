# S35: an expired token was honoured again beside one slow clock and one dead node

**Found by** a model that tested the core, and had not written it.

**How it showed.** One clock was a day slow. Ten seconds after another node was killed, the node with the right clock answered 200 to a token that all had refused.

**Cause.** Tokens went by the time that closes minutes, which of two clocks is the lower. That is safe for a minute and unsafe for an expiry.

**Fix.** The real time has two bounds (`SampledClock.realTime`): what a majority have reached, and what a majority have not passed. A node that has kept the time of an earlier agreement decides
between them. A token works if it does at both bounds, and is bad if it does at neither. Otherwise HTTP gives 503 and the ingest port drops the connection (`TokenExpiry`).

**Failed attempt.** Each node first went only by the last agreement that it had seen itself. A node that restarted with a fast clock beside a dead one then gave 503 for good.

**Cost.** With one node dead, one clock wrong, and both others restarted since, tokens that end between the two clocks get 503 until a clock is set or the node returns.

**Tests.** `SampledClockTest.aNodeThatHasKeptAnAgreedTimeDecidesBetweenTwoClocks` and `HealthTest.aTokenIsNeitherHonouredNorCalledBadWhileTheClocksLeaveItsExpiryOpen`.
