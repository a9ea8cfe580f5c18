# G10, G11: the dashboard looked up another key than the one that was meant

**How it showed.** A track in `UK`, `USA` or `Turkey` read as noise under the right title. Of two tracks with one title, the larger was shown without a word.

**Cause.** Any key can be read, and the form passed on whatever it could not match. It knew one English name for each country.

**Fix.** `places.js` knows both ISO codes and the usual other names, and spells a country as the listed keys do. A value that no listed key has, and that is no country, is refused in any field.
A title gives all its tracks, listed or not, and the form asks which. A key that comes by a link is told how listed keys spell its region.

**Tests.** The first two of `dashboard/test/answers.test.js`.
