# R230: a date or a typo blanked the page

**Found by** a model that used the dashboard of 4.0.0 in Chromium. A first day after the last, a range of over 400 days, or comparing with `cleo` for `Cleo` hid the whole page, and with it the field that could be corrected.

**Cause.** A page was loaded as one step, and any refusal was blamed on the address as a whole.

**Fix.** The subjects are loaded first, and their figures second. An unknown name is left out and named below the form. Refused days hide only the figures, and the reason stands below the dates.
Only a page whose own subject does not exist is refused whole, now in the page's words. It costs no further request.

**Tests.** "keeps its controls when the days are refused" and "keeps its figures when a compared name is misspelt", in `dashboard/test/profile.test.js`. Both failed against 4.0.0.
