# Noise for kept shares

**The problem.** `plan` measured a daily rollup's table exactly, and analysts can work it out ([N221](bugs/N221.md)). It pooled keys by their exact sizes, and told bots by the median listener, so one listener could change how others were counted.

| Option | Judgement |
|---|---|
| Noise on the finished rows | On paper: it has no sensitivity, since one listener can move a whole key to another row. |
| The mean of 200 disjoint parts' tables | On paper: a noise of about 0.1 on each share. |
| **Only clipped, noisy sums, each chosen by the earlier ones** | Built. [The argument](../docs/internals/privacy-proof.md#12-kept-shares) is one paragraph. |

Generated listeners keep the exact table, which is sharper. The budget is the settings' own, so there is no new option.

## What the noise hides

Of 24,000 heavy listeners, only keys with some hundred million events a day stand out of the noise. All smaller ones get one share. Clipping also takes weight from the heaviest listeners, who lose the most, so that share is too high:
small labels got 0.94 to 0.96 in four draws, where the exact table has 0.93 at that size. `HIDDEN_SPREAD` allows for both. It was chosen on the runs below, so they flatter it, and no real audience was tried.
