# Shares and caps for a question

## The problem

An hourly or daily rollup needs a share of the budget, points and a cap for one key. They pull against each other: larger caps keep more plays and add noise, and a larger share takes from the main key.
Tidewell's first settings came from [tables of trials](catalogue-rollups.md#what-the-caps-keep-of-an-artist-and-a-label), which no customer could be asked to repeat. `plan --ask` takes the question as an analyst puts it: which rollup, how large a key, how many days and what error.

## Decisions

| Question | Chosen | Why |
|---|---|---|
| What is simulated | Only the caps, by the product's own rule | A daily rollup's noise is one Gaussian for each key, so the share that a question needs can be solved for. |
| The search | Doubling and halving both caps, from the given ones | The error is [flat around its least value](daily-estimates.md#what-is-left-of-the-error), so finer steps would choose by the sample's chance. |
| Which keys stand for the question's | Those of about its size, judged without the listener in hand | In a sample of one listener in 17,000, every key that somebody loops would otherwise pass for a large one. |
| Bots | Kept apart, unless keys are so large that most have one | See below. |
| The most that questions may take | Half of what they and the main key have, after the watch list | One hard question would otherwise use up the main key. One that cannot be bought keeps its share, and `plan` says so. |

## What failed

The first version added up all sampled keys of one size, bots included. It said that Tidewell's caps keep 37.7% of a small artist's plays, with an error of ±72%, where the benchmark measured 86% and ±22% ([A83](bugs/A83.md)).
The benchmark had made the same mistake before. A mean over events says nothing of the usual key, if one key in 40 holds two fifths of them. For the same settings `plan` now says 88.9%.

It also took one standard error off the kept share, so that the search would not favour lucky caps. That was harmless while the share only went into a forecast. Now that [estimates divide by it](daily-estimates.md), the error goes into the spread instead.
