# T7: the README's accuracy came from the project's own generator alone

**Found by** a model that wrote a listening day of its own, and had not written the generator.

**How it showed.** The README gave 2.2 times a tuned DP-SQLP. On that day `replay` of 2.0.0 gave 1.43 times on a first day and 1.79 on a second.

**Cause.** The headline named no source for its days.

**Fix.** The README gives both beside each other, and `docs/results.md` has the runs under "An independent day", with their sizes and right shares.

**Left.** They are single runs of 2.0.0, whose events are not in the repository. They have not been repeated with 3.0.0's estimator, which leaves more estimates null. No test can show this bug.
