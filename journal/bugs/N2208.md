# N2208: a replay's files showed one listener's event

- **Found by.** A model tester of 6.0.0.
- **How it showed.** A track's title was in the files only if one listener had an event after its release date.
- **Cause.** Her event moved the clock, and the embargo went by the clock. A twin: the clock skipped a day without events, and the plan of the next day, in `replay.json`, showed whether it had.
- **Fix.** Each file is downloaded under the embargo of its own minute. The clock stops for the plan of every day.
- **Cost.** Days without events take longer to replay. A title shows only in the files from its release on.
- **Test.** `OfflineIT.aStrayEventLeavesNoTraceOfItsDay` and `anEventOnAnEmptyDayDoesNotShowInThePlanOfTheNext`.
