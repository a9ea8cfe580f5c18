# D8: a second click undid the first

**Found by** a model that tested the dashboard and had not written it.

**How it showed.** While a view loaded, a second click dropped the first and the search, and a file named `top` held risers.

**Cause.** Links were made from the address at the last drawing, while downloads read the present address.

**Fix.** A link is aimed when it is used. All that is read, drawn or saved follows from the scene's own copy of the address. The old numbers blur while the new ones load.

**Cost.** None.

**Tests.** `dashboard/test/questions.test.js`. The browser tests failed before the fix.
