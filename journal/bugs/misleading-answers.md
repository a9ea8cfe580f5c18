# Right figures that misled a new user

**Found by** a model that followed three guides as a newcomer and had not written the product.

Every figure was right. Each answer left out what it covered, so the reader supplied the obvious meaning, which was wrong.

| How it showed | Fix | Test |
|---|---|---|
| At noon, the watch list gave the count of 07:07 under "Release 11:59", and a later hour read "0 to 0". | Its rows have `counted_until` and `watched_minutes`. Tables and reports give the time, and show such an hour as `unwatched`. | `CatalogueRollupsIT`, `LabelsWeekIT` |
| The dashboard set 7 hours of one album beside 24 of another: 2.5 times as much, where the truth was 4. | Aligned totals are cut to the same time, which their captions name. So are those of `get --first`. | `profile.test.js`, `LabelsWeekIT` |
| Adding `type=play` turned today's count into yesterday's, by naming a daily rollup. | The node says in two headers that it stepped back, and the commands print a note. | `CatalogueRollupsIT` |
| `type=plays`, `region=us` and a title in place of an id read as small audiences. | Hints from listed keys and the catalogue | `AnalystsIT` |
| `early` and `late` named neither the clock nor the limit, and a dry run passed such events. | `/v1/ingest/clock`, and advice from `send` | `AnalystsIT` |
| Refusals had no remedy, blamed the operator, or began with `keys[0]:`. | They name the field to add or leave out. | `AnalystsIT` |
| The dashboard called a daily rollup's count after caps `good`. So did tables, if only the period's last day had an estimate. | Both say `at least`. | `answers.test.js`, `TerminalRowsTest` |

**Options that lost.**

- A null change outside the watch would be plainer than a zero with `watched_minutes` 0, but a published value must never change.
- A command could compare its answer's minute with the latest release. A minute that is published between its two requests would then give a false note.
- A node cannot refuse a value that no event had, since that would tell of single listeners. Hints therefore use ordinary reads with the user's own token, so scopes and the embargo hold with no further code.
