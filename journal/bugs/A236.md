# A236: a page's hours, totals and captions were not those of the question

**Found by** a model that used the dashboard of 4.0.0 in Chromium, as a new analyst would.

| How it showed | Cause | Fix |
|---|---|---|
| "Hour 1" began 30 minutes before the release in India, so a falling launch looked like a rising one. | The node cuts periods at the zone's hours, and the page only renumbered them. | The series is asked at the UTC offset whose midnight is the release. "Day 1" had the same fault, and has the same fix. |
| Comparing with a title drew noise under that title. | Any text is a valid id. | The form resolves the text as the look-up does, and asks if several tracks fit. |
| A page opened from a past day lacked eight hours of a day in Los Angeles. | The ranking's hidden `day` set the page's latest minute. | A page reads up to the latest release, and `day` is only its default last day. |
| A chart drew 7,682 and read out 9,778. | The chart chose counts or estimates for all rows, and the read-out for each row. | Both charts' read-outs use `answerAsDrawn`. |
| "Over several days" of a track in Germany gave the worldwide total. | The link dropped the key's other fields. | It keeps them as filters, and a page without a region says "Worldwide". |

Also mended: a finished period with a gap said "so far", the banner rounded the missing time down, a past day had a "Last hour", and a page opened scrolled past its name.
The look-up still calls "Germany" another spelling of `DE`.

**Cost.** Days since a release are parts of two UTC days, so they have more noise and count twice towards a series' limit.

**Tests.** `dashboard/test/profile.test.js` has one for each row, and each failed against 4.0.0. Its earlier test of alignment expected plays that came 90 minutes after
a release in hour 3, which was the bug. It now expects hour 2, in two zones.
