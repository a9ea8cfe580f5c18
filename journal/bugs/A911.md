# A911: a skip rate's interval missed

**Found by** a model that used 5.0.0 as a customer would.

**How it showed.** 1,000 listeners each sent play, skip, play, play, skip, play, skip. `examples/skip_rate.py` printed "50.0% to 50.0%" for 75%.

**Cause.** The example divided two capped counts and allowed only for their noise. A skip follows its play, so the cap on one key refuses it more often.

**Fix.** `Ratio` divides two estimates, and `GET /v1/ratio` serves it to the example and to `hushcount get --over`. Each estimate brings its whole interval. Without an estimate there is no ratio. The interval joins theirs at the corners, and holds the 75% above.

These are first days of seed 11 at 0.1% of each shape's size, for tracks with 200 skips or more. Nothing in `Ratio` is fitted.

| Day, epsilon | Rates shown | Held | Median reach, of the rate | Mean error |
|---|---|---|---|---|
| `fans`, 20 | 284 | 284 | 65% | 8.6% |
| `albums`, 2,000 | 413 | 413 | 58% | 3.0% |
| `casual`, 2,000 | 209 | 209 | 17% | 1.0% |

**The intervals are far wider than the errors.** Most of a rollup's doubt is shared by a track's skips and plays, and cancels. But nothing published says how much, and in the case above none did.
Taking the two errors as independent, with Fieller's formula, was a third narrower and held 99.8% on such days. But it gave 38.7% to 72.0% in one of two runs of the case above, whose errors are opposed.

**What is left.** With those 1,000 listeners among 40,000 others, the skips read 1,974 to 2,149 for 3,000, so the rate misses too. That is [A14](A14.md): nothing shows on which key a few listeners' refusals lie.

**Tests.** `SkipRateIT`, `SkipRatesTest`, `RatioTest`.

**In 7.0.0,** [refused listeners](../refused-listeners.md) show that it is the skips which are refused. They lose their upper end, and there is no rate. `SkipRateIT` has 3,000 such listeners among 40,000 others.
One refusal each is drawn only once in 12, so under the default noise it takes some thousands of them; fewer are [A14](A14.md).
