# A16: `plan` overstated the useful share

**Found by** the model that wrote the self-set caps, against whole simulated days.

**How it showed.** The useful share was 27 to 86% too high on heavy days, and the manual gave such projections as results. Ordinary days turned out to be 5 to 29% too high as well.

**Cause.** A key that few sampled listeners played is given its group's course, which is the estimator's own assumption, and chance makes some such keys look large.

**Fix.** Each useful share is a range, from what the well-sampled keys give with their own course to the projection, with a margin. Where the ends are over three times apart, `plan` says that it cannot tell. The projected rows are gone from the results.

On a seed that nothing was fitted to, in 75 plans of four shapes, both shares lay in their ranges in all 33 that claimed to tell, and in 35 of the 42 that did not.

**Failed attempt.** A limit on the refused share does not find the bad cases: a heavy day with 24% refused was 48% too high.

**Cost.** The ranges are wide, and well-sampled keys are scored twice. The recommendation still goes by the projection.

**Test.** `PlanAgainstReplayIT`, `HeavyDayTest`.
