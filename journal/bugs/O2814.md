# O2814: Cognito's list of labels gave an empty answer

**Found by** a model tester of 6.0.0.

**How it showed.** The claim `[Harbour, Quay]` gave 200 without rows.

**Cause.** The text was taken for one label.

**Fix.** A text in brackets is refused with the reason, unless the catalogue has such a name. It is not split, since names have commas.

**Cost.** None.

**Tests.** `SignOnTest.aLabelWhoseNameIsInBracketsCanBeClaimed` and the test of O2316, which failed before. The script and its control pass.
