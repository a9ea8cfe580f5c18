# A17: events that fit were capped

**Found by** a model that reviewed the manual's limits against its promises.

**How it showed.** A listener who played 200 tracks by 23:00 and 18,800 others in the last minute lost over 1% to its filter. And under any caps, a listener's first play
of `t62660` was `capped` after one of `t32476`.

**Causes.** A filter that seemed likely to last the day was filled to about 8 bits a play, and its errors then met every play of a surge. A key's fingerprint had 32 bits, which by arithmetic
confuses about 12 pairs a day among 40 million listeners of 50 keys.

**Fix.** Under version 3 of the cap rule a filter is always left at 13 bits a play, later ones at 16, and is sized for that. In the tests' surges, of up to 180 times the day so far,
0.2 to 0.5% are lost under the n² rule and 3.2 to 4.6% with spaced repeats. Fingerprints have 48 bits, so those listeners meet a confused pair once in about 15 years.

**What stays.** Both can still overstate, within the manual's figures. Exact plays above 1,000 points would need a read of the disk for every repeat.

**Cost.** A listed event takes 16 bytes in place of 14, so an ordinary listener takes 917 bytes where it took 791, and misses the aim of 800. Filters are larger: see [A7](A7.md).

**Tests.** `LargeCapsTest.aLateSurgeLosesNoMoreThanASteadyDay` and `twoKeysWhoseFingerprintsShare32BitsHaveACapEach`.
