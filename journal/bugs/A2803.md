# A2803: a day of invalid records was closed with no plays

- **Found by.** A model tester of 6.0.0.
- **How it showed.** A column was renamed, and the oldest day was closed with 0.
- **Cause.** Up to half of the whole input could be invalid.
- **Fix.** Each day is judged by itself, and may have one invalid record for ten events. A file with invalid records and no valid one is refused by name.
- **Cost.** An invalid record may have no time, so it counts against the days on both sides of it. A sound day beside a damaged one may need `--accept`.
- **Test.** The seeded `DayEvidenceTest`.
