# A3402: intervals missed for a backlog under `caps.per_hour`

**Found by** a model that tested 6.0.0's answers, in one run. Repeated with seeded days through the real caps.

**How it showed.** Five hours' backlog arrived in one minute, under `per_hour = 25`. A key of its first hour had 955 plays, and that hour read 1,052 to 1,970. One of its last had 996, and read 392 to 931. 30 of 40 intervals missed.

**Cause.** `Bursts` takes a span's ratio to grow with the day's events so far, as it does when points run out. A cap by the hour begins afresh, so within one span it can spare the first events and take all of the last.

**Fix,** in version 7 of the estimator, and only under that cap. Any span's ratio may run from 0, and is taken at the highest that the tallies leave open. A span that kept under half counts as a dry spell.

**Cost.** Hours with such refusals have wider intervals: 399 to 1,202 for a steady key's 576 plays, where it was 431 to 810. After a dry span, every upper end takes in its region's refusals.

**Test.** `HourlyCapTest`, which also holds that version 6 keeps its 30 misses.
