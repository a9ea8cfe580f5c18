# O2209: a gap after expired imports became a spent day

- **Found by.** A model tester of 6.0.0.
- **How it showed.** The budget grew by a day that never ran, and was no longer complete.
- **Cause.** The report asked whether the oldest stored day was imported, which changed when that day expired.
- **Fix.** With an unbroken history, no day before the first live one is charged unless it is on record.
- **Cost.** None.
- **Test.** The seeded property in `ImportsTest`, which expires days.
