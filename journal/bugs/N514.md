# N514: the bound on look-up times had two unstated limits

**Found by** a model that tested the fix of [N220](N220.md), and had not written it.

**How it showed.** By reading; no leak was measured. A ranking over days does not count a daily rollup's points, and a look-up over D days is charged as one.

**Cause.** Counting either in full would make a week's ranking wait for many seconds, and a year's chart lose its prompt answers.

**Fix.** None in the code. Both concern only closed days, where the audit finds no difference in time, and [it now lists them](../../docs/internals/privacy-audit.md#limits-on-look-ups).

**Test.** `TokenLimitsTest` has an expected failure.
