# Estimates for daily rollups

## The problem

An artist's week was off by ±22% and a label's by ±15%, against an aim of ±10%. [Most of that was bias](catalogue-rollups.md#what-the-error-is-made-of): the caps take 14% and 8% of their plays, and nothing added those back.
No share of the budget cures a bias, and caps that keep more need more noise than the whole budget can pay for.

## Designs

Only the last was built. The others were weighed on paper.

| Where the kept share comes from | Why not, or why |
|---|---|
| The main key's tallies | They measure other caps. A listener's plays of one artist add up over many tracks, and cost n² where a track's cost far less. |
| Tallies of the rollup's own, over all keys | One ratio suits artists, but the eight largest labels would set it for all labels, and put a small one 15% too high. Bots would be in it too. |
| Such tallies by yesterday's size of a key | It would follow the listeners' habits by itself, within the budget. It needs a table of sizes in every ledger, and new steps in the proof and the audit. It is the better design, and is left to do. |
| **A table by a key's size, which `plan` measures on a sample and the settings hold** | Reading it is post-processing of the count and the day's plan. But no budget covers the table, as none covers caps that are chosen from real events, and it goes stale unseen. |
