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

The tables are of Tidewell's example on seed 1, with the day's listeners and events taken exactly. `bench/run questions` judged them on seed 2. Each cell has the error for nine keys in ten, and how often the interval held.

| Table | Artist's week | Label's week |
|---|---|---|
| Exact | 10.7%, 96.6% | 8.4%, 94.8% |
| A spread of 0.1 √(kept × lost), and no headroom in the clipping; a draw of 0.96 | 9.7%, 96.8% | 10.9%, **77.3%** |
| A spread of 0.035, and a headroom of 2; the same draw | 10.0%, 96.9% | 10.9%, **85.7%** |
| **A spread of 0.045;** the same draw | 10.0%, 97.1% | 10.9%, 91.6% |
| The same; a draw of 0.94 | 10.0%, 97.1% | 9.1%, 95.8% |

The first guess was wrong because what the heaviest lose does not shrink with what the others lose. Every larger key's interval held in the last two rows.
