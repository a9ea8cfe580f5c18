# O2210: a failed import barred its day after a change of the catalogue

- **Found by.** A model tester of 6.0.0.
- **How it showed.** Every run got 409, and was told to restore a day that nobody had seen.
- **Cause.** The closing checked the settings again, and dropped the marked count.
- **Fix.** The settings are checked before the mark. A marked count is closed with its own plan, and a new catalogue keeps its edition.
- **Cost.** A day can come in under the budget that held when it was marked.
- **Test.** `ImportsTest.aPinnedDayIsNotReplacedAndIsClosedWhateverBecomesOfTheSettings`, and the property of [H2905](H2905.md).
