# N2208: a replay's files showed one listener's event

- **Found by.** A model tester of 6.0.0.
- **How it showed.** A track's title was in the files only if one listener had an event after its release date.
- **Cause.** Her event moved the clock, and the embargo went by the clock. A twin, by reading: the clock skipped a day without events, and the next plan then had ten seconds to learn from it, where one event made it wait. Five inputs on 6.0.0 showed no difference, so the twin has no test.
- **Fix.** Each file is downloaded under the embargo of its own minute. The clock stops for the plan of every day.
- **Cost.** Thirty days without events took 44 s to replay, against 37 s, on a busy machine. A title shows only in the files from its release on.
- **Test.** `OfflineIT.aStrayEventLeavesNoTraceOfItsDay`.
