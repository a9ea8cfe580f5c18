# N514: the bound on look-up times had two unstated limits

**Found by** a model that tested the fix of [N220](N220.md), and had not written it.

**How it showed.** By reading; no leak was measured. A ranking over days does not count a daily rollup's points, and a look-up over D days is charged as one.

**Cause.** Counting either in full would make a week's ranking wait for many seconds, and a year's chart lose its prompt answers.

**Fix,** in 6.0.0. A look-up of D days counts as one of k√D keys. Counting it as kD would make a label's week wait seven times as long, and gain nothing: an analyst who asks for each day alone already gets √D times one day's separation.
A ranking of a daily rollup counts the keys that were unlisted on one of its days, since the others are known to have been played. The sums by day are kept in a file, so a restart no longer renews them.
Starting a restarted node without its prompt allowance was rejected: it would slow every ordinary look-up, and still renew the sums.

**Cost.** Once the prompt allowance is used, a week's look-up waits 2.6 times as long as before, and a year's 19 times. Past a mean of 5 s, it is charged more instead.

**Tests.** `TokenLimitsTest`.
