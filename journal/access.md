# Keeping labels apart

**The problem.** Tokens had a role and nothing else. In a customer's trial, a token meant for one label read the title of a rival's album six days before its release.

**Options.** None was timed against another; they differ in what can go wrong.

| Option | Why not |
|---|---|
| Add `label=Harbour` to each request's filters | Each endpoint must remember it. It also says nothing about look-ups by id, rollups, or the titles that are joined to rows. |
| Drop rows from finished answers | A top 10 would have fewer rows, which shows the rivals' ranks, and sums would already hold their counts. |
| Narrow the two sources that every read uses | Chosen. |

**The design.** Every answer is made from a `CounterReader` and a `Catalogue`. `Access` hands both out already narrowed to a token, and endpoints hold no other. The narrowed catalogue lacks the hidden rows, so
sums by artist, searches and titles need no code of their own. `ScopedCounters` sends the scope along with each listing, and refuses a look-up outside it.

**Why 404 and not noise.** An unknown key reads as noise for other tokens. For a rival's key, that noise would have to be invented, and a label that misspelt its own track would get a number. So both are refused alike.

**Rollups.** A row by artist holds all her events, so it is shown only if all her tracks are in the scope. Its absence can tell a label that its artist has tracks elsewhere. Falling back to the tracks' sum would hide
that only in look-ups, and give a figure with other noise under the same name.

**The test** asks every analyst's route the same questions before and after the rivals are added to the catalogue and the counters, and demands the same bytes. It fails for a route that it does not know.

**The ceiling** is checked by the node that takes the order, against its own `node.json`. In the controller's state it would be one more thing that a restore could replace.
