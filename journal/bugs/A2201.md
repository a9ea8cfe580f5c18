# A2201: an export passed days that were imported later

- **Found by.** A model tester of 6.0.0.
- **How it showed.** The stream closed their minutes with `published: false`, and the export never came back to them. It skipped days before the first one in silence.
- **Cause.** `View` called such days abandoned, or before the cluster.
- **Fix.** A stream whose range holds a day that can still be imported gives 404 of the type `may-be-imported`, and names the day from which it can start.
- **Cost.** A stream from a date before the cluster used to start at its first minute, and is now refused. No order gives such a day up: it is imported, empty if need be, or passes the retention.
- **Test.** `ImportableDaysTest.aStreamDoesNotPassThemUntilTheyArePastTheRetention`.
