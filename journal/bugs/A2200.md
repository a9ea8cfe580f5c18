# A2200: a cut-off node denied an imported day

- **Found by.** A model tester of 6.0.0.
- **How it showed.** It gave 404 for a day that another node had shown, and a sum without that day.
- **Cause.** An old view was trusted for every minute before the next release. That was right until imports could add past days.
- **Fix.** `ImportableDays` owns the rule of which days can still come, and `View` calls them `IMPORTABLE`. Every look-up, sum, series, stream and budget that reaches one takes a fresh view.
- **Cost.** Such reads take a round to the controller, and give 503 without it. Sums still count those days in `missing_minutes`, since refusing them would break every "last 28 days" of a young cluster.
- **Test.** `ImportableDaysTest`, and the seeded `ImportsTest.noReaderTakesADayThatCanStillComeForOneWithoutARelease`.
