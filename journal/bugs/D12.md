# D12: a silent download, a reversed line and a wide page

**Found by** a model that tested the dashboard and had not written it.

**How it showed.** A download from a paused node never ended. U+202E in a name turned its line around. A long artist widened a phone's page to 2,092 pixels.

**Cause.** Downloads had no time limit, direction controls reached the page as they were, and names could not wrap.

**Fix.** A download ends with a message after 30 s without a byte. Direction controls are dropped from all text, and spelt out in the exact key. Details wrap.

**Cost.** Two names that differ only in such controls look alike, but for the exact key.

**Tests.** `dashboard/test/names.test.js` and `questions.test.js`. The browser tests failed before the fix.
