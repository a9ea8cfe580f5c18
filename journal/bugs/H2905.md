# H2905: two imports at once barred a day for good

- **Found by.** A model tester of 6.0.0.
- **How it showed.** Every later run said that the store knew of another import.
- **Cause.** One import replaced the staged day while the other wrote its mark, which then refused every other count.
- **Fix.** The controller pins a staged day before its mark is written. Nothing replaces a pinned day, and the next import closes it.
- **Cost.** A new field in the schedule, so this holds only after `finalize`.
- **Test.** The seeded `ImportMarksTest.whateverRacesOrFailsEveryDayCanStillComeIn`.
