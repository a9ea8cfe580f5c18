# A77: right estimates were null after a burst, although nothing was refused

**The fix below was withdrawn,** since it changed version 3 of the estimator, under which days have been published.

**Found by** `OfflineIT.planRecommendsCapsThatFitASampleAndSaysThatItIsNotPrivate`, after the fixes of [A73](A73.md) and [A74](A74.md). Its useful share fell from 99.00% to 98.51%, under its limit of 99%. The test was left as it was.

**Causes.** `Estimator.isSpread` asked whether there were events before a landmark, and read that from all tiers, whose noise alone often said yes. A burst was then taken for a late start.
A key's upper end then allowed for 69,000 lost events, while the tallies left at most 15,000 to its whole group.

**Fix.** That question, now in `ListeningHours`, reads the counted tier, which has the least noise. The ratio that is allowed for a late key is bounded by what its group may have lost, in totals and in changes. The share is 99.25%; either part alone gave under 99%. The bound brought [A80](A80.md).

**Tests.** That one, and `EstimateErrorsTest.aKeyIsNotWithheldForMoreLossesThanItsWholeGroupCanHave`, which fails without the fix.
