# D1: the look-up read another region than the one meant

**Found by** a model that tested the dashboard and had not written it.

**How it showed.** With one top row in a region that is no two-letter code, "Sweden" was looked up as that word, and gave noise under the heading Sweden. `fr` became `FR`.

**Cause.** The form guessed from the 1,000 largest rows alone, and took names for codes only if every one of them was a code.

**Fix.** A key that is listed as typed stands. A country's name becomes a code in the spelling that most regions have, and a code is changed only to a known value. Whenever the text was changed, a link looks it up as typed.

**Cost.** One more request for each look-up.

**Tests.** `dashboard/test/names.test.js`. The browser tests failed before the fix.
